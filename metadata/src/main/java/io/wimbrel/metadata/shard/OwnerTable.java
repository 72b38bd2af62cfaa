package io.wimbrel.metadata.shard;

import com.google.common.primitives.Ints;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.OwnerRow;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.shard.v1.UsageRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.billing.Quotas;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UsageKind;
import java.util.stream.Stream;

/**
 * Counts the bytes that each subscriber stores in all of its buckets, from feature level 4. It
 * follows the chunks that are added and deleted, so open uploads and old versions count. It
 * enforces quotas, and accrues byte-hours before every change.
 *
 * <p>Files from before level 2 are missing until {@link UsageTable} has counted them.
 */
record OwnerTable(ApplyContext context) {
  /** Returns the feature level that the shard needs to honour the owner and quota of header. */
  static int getRequiredLevel(RequestHeader header) {
    return header.getOwnerId() != 0 || header.hasOwnerQuotaBytes()
        ? FeatureLevels.LEVEL_4
        : FeatureLevels.LEVEL_1;
  }

  /**
   * Counts existing data before the first command at level 4. Each subscriber then has one bucket,
   * and no old version.
   */
  void initializeRows() {
    if (context.counters.getOwnersCounted() || context.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      return;
    }
    context.counters.setOwnersCounted(true);
    var rows = new ShardRows(context.batch, ReadPurpose.BILLING);
    rows.forEachRow(
        ShardKeys.USAGE,
        UsageRow.parser(),
        (key, usage) -> addBytes(ShardKeys.decodeNumber(key, 0), usage.getByteCount()));
    rows.forEachRow(
        ShardKeys.UPLOADS,
        UploadRow.parser(),
        (_, upload) -> {
          long[] byteCount = {0};
          rows.forEachRow(
              ShardKeys.encodeKey(ShardKeys.PART_EXTENTS, upload.getFileIndex()),
              Extent.parser(),
              (_, extent) -> byteCount[0] += Extents.countBytes(extent));
          addBytes(upload.getSubscriberId(), byteCount[0]);
        });
  }

  /**
   * Rejects chunks that do not fit into the quota beside all stored data, including any that they
   * replace. Otherwise records the bucket's owner, which later deletions need not name.
   */
  void admitChunks(RequestHeader header, Stream<NewChunk> chunks) {
    if (!context.counters.getOwnersCounted()) {
      return;
    }
    int ownerId = header.getOwnerId() == 0 ? header.getSubscriberId() : header.getOwnerId();
    if (header.hasOwnerQuotaBytes()) {
      Quotas.describeExcess(
              header.getOwnerQuotaBytes(),
              readOwner(context.rows, ownerId).getStoredBytes(),
              chunks.mapToLong(NewChunk::getLength).sum())
          .ifPresent(excess -> {
            throw new RejectedRequestException("QuotaExceeded", "%s", excess);
          });
    }
    if (ownerId != header.getSubscriberId()) {
      context.batch.putValue(
          ShardKeys.encodeKey(ShardKeys.BUCKET_OWNERS, header.getSubscriberId()),
          Ints.toByteArray(ownerId));
    }
  }

  /** Adds byteCount, which may be negative, to the bucket's owner. */
  void addBytes(int bucketId, long byteCount) {
    if (byteCount == 0 || !context.counters.getOwnersCounted()) {
      return;
    }
    byte[] owner =
        context.batch.getValue(
            ReadPurpose.CLIENT, ShardKeys.encodeKey(ShardKeys.BUCKET_OWNERS, bucketId));
    int ownerId = owner == null ? bucketId : Ints.fromByteArray(owner);
    updateOwner(ownerId, readOwner(context.rows, ownerId), byteCount);
  }

  /**
   * Accrues the byte-hours of up to maxCount subscribers from firstId. Returns the id with which to
   * continue, or 0 after the last subscriber.
   */
  int accrueOwners(int firstId, int maxCount) {
    int[] ownerCount = {0};
    int[] nextId = {0};
    new ShardRows(context.batch, ReadPurpose.BILLING)
        .scanRows(
            ShardKeys.OWNERS,
            ShardKeys.encodeKey(ShardKeys.OWNERS, firstId),
            OwnerRow.parser(),
            (key, owner) -> {
              int ownerId = ShardKeys.decodeNumber(key, 0);
              if (ownerCount[0]++ == maxCount) {
                nextId[0] = ownerId;
                return false;
              }
              updateOwner(ownerId, owner, 0);
              return true;
            });
    return nextId[0];
  }

  static OwnerRow readOwner(ShardRows rows, int ownerId) {
    OwnerRow owner =
        rows.findRow(ShardKeys.encodeKey(ShardKeys.OWNERS, ownerId), OwnerRow.parser());
    return owner == null ? OwnerRow.getDefaultInstance() : owner;
  }

  private void updateOwner(int ownerId, OwnerRow owner, long addedBytes) {
    long nowMs = context.proposedAtMs;
    var interval =
        UsageInterval.since(owner.getStoredBytes() == 0 ? nowMs : owner.getAccruedUntilMs(), nowMs);
    interval.forEachDay((epochDay, overlap) ->
        new BillingTable(context)
            .addUsage(
                UsageKind.USAGE_KIND_SUBSCRIBER,
                epochDay,
                DailyUsage.newBuilder()
                    .setId(ownerId)
                    .setByteHours(overlap.computeByteHours(owner.getStoredBytes()))
                    .build()));
    byte[] key = ShardKeys.encodeKey(ShardKeys.OWNERS, ownerId);
    long storedBytes = owner.getStoredBytes() + addedBytes;
    if (storedBytes == 0) {
      context.batch.deleteKey(key);
    } else {
      context.putRow(
          key,
          OwnerRow.newBuilder()
              .setStoredBytes(storedBytes)
              .setAccruedUntilMs(interval.endMs())
              .build());
    }
  }
}
