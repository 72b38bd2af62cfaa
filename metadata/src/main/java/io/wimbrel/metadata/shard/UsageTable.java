package io.wimbrel.metadata.shard;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.UsageRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import java.util.Arrays;

/**
 * Keeps each subscriber's count of saved files and their bytes, from feature level 2. Older files
 * are counted in steps, in key order; meanwhile the rows cover the keys up to the cursor, and the
 * files after it are left out of {@link OwnerTable} too.
 */
record UsageTable(ApplyContext context) {
  /** A step occupies the applying thread for a few milliseconds. */
  static final int STEP_FILES = 2048;

  /** Call it before the shard's file count includes the file. */
  void addFile(int subscriberId, String key, long byteCount) {
    if (context.counters.getFileCount() == 0
        && context.getFeatureLevel() >= FeatureLevels.LEVEL_2) {
      finishCounting();
    }
    if (isCounted(subscriberId, key)) {
      addUsage(subscriberId, 1, byteCount);
    } else {
      new OwnerTable(context).addBytes(subscriberId, -byteCount);
    }
  }

  void removeFile(int subscriberId, String key, long byteCount) {
    if (isCounted(subscriberId, key)) {
      addUsage(subscriberId, -1, -byteCount);
    } else {
      new OwnerTable(context).addBytes(subscriberId, byteCount);
    }
  }

  boolean needsCounting() {
    return !context.counters.getUsageComplete()
        && context.counters.getFileCount() > 0
        && context.getFeatureLevel() >= FeatureLevels.LEVEL_2;
  }

  /** Counts the next STEP_FILES files after the cursor. */
  void countFiles() {
    if (!needsCounting()) {
      return;
    }
    int[] fileCount = {0};
    new ShardRows(context.batch, ReadPurpose.MAINTENANCE)
        .scanRows(
            ShardKeys.FILES,
            context.counters.getUsageCursor().isEmpty()
                ? ShardKeys.FILES
                : ShardKeys.getSuccessor(getCursor()),
            FileRow.parser(),
            (key, file) -> {
              int subscriberId = ShardKeys.decodeNumber(key, 0);
              addUsage(subscriberId, 1, file.getInfo().getSize());
              new OwnerTable(context).addBytes(subscriberId, file.getInfo().getSize());
              context.counters.setUsageCursor(ByteString.copyFrom(key));
              return ++fileCount[0] < STEP_FILES;
            });
    if (fileCount[0] < STEP_FILES) {
      finishCounting();
    }
  }

  private void finishCounting() {
    context.counters.setUsageComplete(true).clearUsageCursor();
  }

  private boolean isCounted(int subscriberId, String key) {
    return context.counters.getUsageComplete()
        || Arrays.compareUnsigned(
                ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, key), getCursor())
            <= 0;
  }

  private byte[] getCursor() {
    return context.counters.getUsageCursor().toByteArray();
  }

  private void addUsage(int subscriberId, int fileCount, long byteCount) {
    byte[] key = ShardKeys.encodeKey(ShardKeys.USAGE, subscriberId);
    UsageRow usage = context.rows.readUsage(subscriberId);
    if (usage.getFileCount() + fileCount == 0) {
      context.batch.deleteKey(key);
    } else {
      context.putRow(
          key,
          UsageRow.newBuilder()
              .setFileCount(usage.getFileCount() + fileCount)
              .setByteCount(usage.getByteCount() + byteCount)
              .build());
    }
  }
}
