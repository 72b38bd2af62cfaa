package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.ExpireVersions;
import io.wimbrel.metadata.shard.v1.ExpiredVersion;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.Versioning;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Deletes files and versions, for clients and for lifecycle rules. */
final class DeleteCommands {
  /** Bounds the time and memory of a command: after this many chunks it deletes no further file. */
  static final int DELETION_CHUNK_LIMIT = 16_384;

  private final ApplyContext context;
  private final VersionTable versions;
  private final WriteOrderTable writeOrder;
  private final LockRules locks;

  DeleteCommands(ApplyContext context, VersionTable versions, WriteOrderTable writeOrder) {
    this.context = context;
    this.versions = versions;
    this.writeOrder = writeOrder;
    locks = new LockRules(context);
  }

  /** Deletes a prefix of the keys, each of which succeeds or fails by itself. */
  void deleteFiles(DeleteFilesRequest request, WriteResult.Builder result) {
    RequestHeader header = request.getHeader();
    if (context.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
      context.rows.requireOpen(header.getSubscriberId());
    }
    request.getKeysList().forEach(key -> AppendRules.requireMutableKey(header, key));
    VersionRows bucket = versions.openBucket(header.getSubscriberId());
    Versioning versioning = bucket.readSettings().getVersioning();
    boolean describedError = false;
    int keyIndex = 0;
    int chunkCount = 0;
    for (; keyIndex < request.getKeysCount() && chunkCount < DELETION_CHUNK_LIMIT; keyIndex++) {
      String key = request.getKeys(keyIndex);
      DeleteOptions options =
          request.getOptionsOrDefault(keyIndex, DeleteOptions.getDefaultInstance());
      WriteOrderTable.Position position = locateDeletion(header, versioning, key, options);
      if (position.isSuperseded()) {
        context.traceChange(() -> ShardChanges.describeSupersededWrite(bucket.bucketId(), key, ""));
        continue;
      }
      if (position.needsNewTicket()) {
        break;
      }
      try {
        FileRow target = bucket.findVersion(key, options.getVersionId());
        checkTarget(request, options, target);
        position.recordWrite();
        FileRow marker = deleteTarget(bucket, versioning, key, options, target);
        if (target != null) {
          chunkCount += Extents.countChunks(target.getExtentsList());
        } else if (header.hasWriteTicket()
            && versioning == Versioning.VERSIONING_OFF
            && isOrdered(options)) {
          context.traceChange(() -> ShardChanges.describeDeletedAbsentKey(bucket.bucketId(), key));
        }
        if (marker != null) {
          result
              .addDeleteOutcomesBuilder()
              .setKeyIndex(keyIndex)
              .setDeleteMarkerId(VersionIds.formatId(marker.getInfo()));
        }
      } catch (RejectedRequestException e) {
        // The request table keeps the result, so it has only one message.
        result
            .addDeleteOutcomesBuilder()
            .setKeyIndex(keyIndex)
            .setError(describedError ? e.getMessage().split(":", 2)[0] : e.getMessage());
        describedError = true;
      }
    }
    result.setRemainingKeyCount(request.getKeysCount() - keyIndex);
  }

  /** No later write can save a version under the same id, unless that is the null id. */
  private static boolean isOrdered(DeleteOptions options) {
    return options.getVersionId().isEmpty() || options.getVersionId().equals(VersionIds.NULL_ID);
  }

  private WriteOrderTable.Position locateDeletion(
      RequestHeader header, Versioning versioning, String key, DeleteOptions options) {

    return writeOrder.locateFileWrite(
        isOrdered(options) ? header : header.toBuilder().clearWriteTicket().build(),
        key,
        versioning != Versioning.VERSIONING_OFF || hasCondition(options));
  }

  private void checkTarget(
      DeleteFilesRequest request, DeleteOptions options, @Nullable FileRow target) {
    if (target == null) {
      return;
    }
    FileInfo info = target.getInfo();
    String etag = options.getIfEtag();
    if (!(etag.isEmpty() || etag.equals("*") || etag.equals(info.getEtag()))
        || (options.hasIfSize() && options.getIfSize() != info.getSize())
        || (options.hasIfModifiedAtS()
            && options.getIfModifiedAtS() != info.getModifiedAtMs() / 1000)) {
      throw new RejectedRequestException(
          "PreconditionFailed",
          "the version has ETag '%s', size %d and modification time %s",
          info.getEtag(),
          info.getSize(),
          Instant.ofEpochMilli(info.getModifiedAtMs()));
    }
    // A bucket with locks has versioning enabled, so a deletion without an id only adds a marker.
    if (!options.getVersionId().isEmpty()) {
      locks.requireUnlocked(
          info.getLock(), LockRules.mayBypass(request.getHeader(), request.getBypassGovernance()));
    }
  }

  /** Returns the delete marker that was added or removed, if any. */
  private @Nullable FileRow deleteTarget(
      VersionRows bucket,
      Versioning versioning,
      String key,
      DeleteOptions options,
      @Nullable FileRow target) {
    if (options.getVersionId().isEmpty()) {
      boolean skipped = target == null && (hasCondition(options) || key.isEmpty());
      return skipped ? null : versions.deleteCurrent(bucket, versioning, key, target);
    }
    if (target == null) {
      return null;
    }
    versions.removeVersion(bucket, target);
    return target.getInfo().getDeleteMarker() ? target : null;
  }

  private static boolean hasCondition(DeleteOptions options) {
    return !options.getIfEtag().isEmpty() || options.hasIfSize() || options.hasIfModifiedAtS();
  }

  void expireVersions(ExpireVersions command) {
    VersionRows bucket = versions.openBucket(command.getBucketId());
    BucketSettings settings = bucket.readSettings();
    if (settings.getRevision() != command.getSettingsRevision()) {
      return;
    }
    for (ExpiredVersion expired : command.getVersionsList()) {
      String key = expired.getKey();
      FileRow row =
          expired.getCurrent()
              ? bucket.findCurrent(key)
              : bucket.findNoncurrent(key, expired.getVersion());
      if (row == null || !LifecycleRules.describeVersion(row).equals(expired)) {
        continue;
      }
      if (expired.getCurrent() && !row.getInfo().getDeleteMarker()) {
        versions.deleteCurrent(bucket, settings.getVersioning(), key, row);
      } else if (!locks.isLocked(row.getInfo().getLock(), /* bypassGovernance= */ false)) {
        versions.removeVersion(bucket, row);
      }
    }
  }
}
