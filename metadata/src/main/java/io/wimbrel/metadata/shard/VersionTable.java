package io.wimbrel.metadata.shard;

import com.google.common.primitives.Longs;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.Versioning;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes the rows that {@link VersionRows} reads. A version keeps its file node and
 * chunks in every state, so it is indexed, repaired and counted like any file. Callers check first
 * whether a change is allowed.
 */
final class VersionTable {
  private final ApplyContext context;
  private final DirectoryTable directories;
  private final ChunkDeletion deletion;
  private final UsageTable usage;
  private final ShardClock clock;

  VersionTable(ApplyContext context, DirectoryTable directories, ChunkDeletion deletion) {
    this.context = context;
    this.directories = directories;
    this.deletion = deletion;
    usage = new UsageTable(context);
    clock = new ShardClock(context);
  }

  VersionRows openBucket(int bucketId) {
    return new VersionRows(context.rows, bucketId);
  }

  /** Makes current, if any, noncurrent or removes it. {@link #addCurrent} must follow. */
  void retireCurrent(VersionRows bucket, Versioning versioning, @Nullable FileRow current) {
    if (current == null) {
      return;
    }
    if (versioning != Versioning.VERSIONING_ENABLED) {
      if (!current.getInfo().getVersioned()) {
        discardRow(bucket, current);
        return;
      }
      FileRow nullVersion = bucket.findNoncurrentNullVersion(current.getInfo().getKey());
      if (nullVersion != null) {
        discardRow(bucket, nullVersion);
      }
    }
    moveRow(bucket, current, current.toBuilder().setNoncurrentAtMs(clock.getAgeStartMs()).build());
  }

  /** Stores row, a file or a delete marker, under a new version number, and returns it. */
  FileRow addCurrent(VersionRows bucket, Versioning versioning, FileRow.Builder row) {
    FileInfo.Builder info = row.getInfoBuilder();
    if (!info.getDeleteMarker()) {
      usage.addFile(bucket.bucketId(), info.getKey(), info.getSize());
      context.counters.setFileCount(context.counters.getFileCount() + 1);
    }
    context.counters.setLastFileVersion(context.counters.getLastFileVersion() + 1);
    info.setVersion(context.counters.getLastFileVersion())
        .setVersioned(versioning == Versioning.VERSIONING_ENABLED);
    if (clock.getAgeStartMs() > context.proposedAtMs) {
      row.setMinAgeStartMs(clock.getAgeStartMs());
    }
    FileRow saved = row.build();
    putRow(bucket, saved);
    return saved;
  }

  /** Deletes key as a request without a version id does. Returns the new delete marker, if any. */
  @Nullable FileRow deleteCurrent(
      VersionRows bucket, Versioning versioning, String key, @Nullable FileRow current) {
    traceDeletion(bucket, current);
    retireCurrent(bucket, versioning, current);
    if (versioning == Versioning.VERSIONING_OFF) {
      return null;
    }
    FileInfo marker = FileInfo.newBuilder().setKey(key).setDeleteMarker(true).build();
    return addCurrent(
        bucket, versioning, FileRow.newBuilder().setInfo(advanceModificationTime(marker, current)));
  }

  /** Removes row permanently. If it is current, the next older version takes its position. */
  void removeVersion(VersionRows bucket, FileRow row) {
    traceDeletion(bucket, row);
    discardRow(bucket, row);
    FileRow older = VersionRows.isCurrent(row) ? bucket.findOlderVersion(row) : null;
    if (older != null) {
      moveRow(bucket, older, older.toBuilder().clearNoncurrentAtMs().build());
    }
  }

  /** Stores row, whose state is unchanged. */
  void putRow(VersionRows bucket, FileRow row) {
    context.putRow(bucket.encodeRowKey(row), row);
    if (isNoncurrentNullVersion(row)) {
      context.batch.putValue(
          bucket.encodeNullVersionKey(row.getInfo().getKey()),
          Longs.toByteArray(row.getInfo().getVersion()));
    }
  }

  /**
   * Gives info the time of its commit, but none before the replaced version's. A gateway sets the
   * time before a commit that may be delayed, and its clock may differ.
   */
  FileInfo advanceModificationTime(FileInfo info, @Nullable FileRow previous) {
    if (context.getFeatureLevel() < FeatureLevels.LEVEL_3) {
      return info;
    }
    long previousMs = previous == null ? 0 : previous.getInfo().getModifiedAtMs();
    return info.toBuilder().setModifiedAtMs(Math.max(context.proposedAtMs, previousMs)).build();
  }

  private void traceDeletion(VersionRows bucket, @Nullable FileRow row) {
    if (row != null && VersionRows.isCurrent(row) && !row.getInfo().getDeleteMarker()) {
      context.traceChange(() -> ShardChanges.describeDeletedFile(bucket.bucketId(), row.getInfo()));
    }
  }

  private void moveRow(VersionRows bucket, FileRow before, FileRow after) {
    deleteRow(bucket, before);
    putRow(bucket, after);
    if (!after.getInfo().getDeleteMarker()) {
      byte[] nameKey = ShardKeys.encodeKey(ShardKeys.FILE_NAMES, after.getFileIndex());
      context.putRow(
          nameKey,
          context.rows.getRow(nameKey, NameRow.parser()).toBuilder()
              .setNoncurrentVersion(VersionRows.isCurrent(after) ? 0 : after.getInfo().getVersion())
              .build());
    }
  }

  /** Deletes row with its chunks and its node. */
  private void discardRow(VersionRows bucket, FileRow row) {
    deleteRow(bucket, row);
    FileInfo info = row.getInfo();
    if (!info.getDeleteMarker()) {
      deletion.deleteExtents(bucket.bucketId(), info.getKey(), row.getExtentsList());
      directories.removeFileNode(bucket.bucketId(), info.getKey(), row.getFileIndex());
      usage.removeFile(bucket.bucketId(), info.getKey(), info.getSize());
      context.counters.setFileCount(context.counters.getFileCount() - 1);
    }
  }

  private void deleteRow(VersionRows bucket, FileRow row) {
    context.batch.deleteKey(bucket.encodeRowKey(row));
    if (isNoncurrentNullVersion(row)) {
      context.batch.deleteKey(bucket.encodeNullVersionKey(row.getInfo().getKey()));
    }
  }

  private static boolean isNoncurrentNullVersion(FileRow row) {
    return !VersionRows.isCurrent(row) && !row.getInfo().getVersioned();
  }
}
