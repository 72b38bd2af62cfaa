package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.FileRowOrBuilder;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.FileInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions of a bucket's keys. A key's current version is a row of FILES, or else a
 * delete marker at position CURRENT of VERSIONS. Only a key with a current version has noncurrent
 * ones, which follow in VERSIONS from the newest. No lookup depends on their number.
 */
record VersionRows(ShardRows rows, int bucketId) {
  /** Sorts before every version number. */
  static final long CURRENT = Long.MAX_VALUE;

  /** Sorts after every version number. */
  static final long END = 0;

  static boolean isCurrent(FileRowOrBuilder row) {
    return !row.hasNoncurrentAtMs();
  }

  /** Returns the name of row in reports: its key, with its id if it is noncurrent. */
  static String formatPath(FileRow row) {
    FileInfo info = row.getInfo();
    return isCurrent(row)
        ? info.getKey()
        : info.getKey() + VersionIds.PATH_SEPARATOR + VersionIds.formatId(info);
  }

  /** Returns the store key of row in its present state. */
  byte[] encodeRowKey(FileRow row) {
    return isCurrent(row) && !row.getInfo().getDeleteMarker()
        ? ShardKeys.encodePathKey(ShardKeys.FILES, bucketId, row.getInfo().getKey())
        : encodePosition(row);
  }

  /** Returns a key that orders rows of both tables. */
  byte[] encodePosition(FileRow row) {
    return encodePosition(
        row.getInfo().getKey(), isCurrent(row) ? CURRENT : row.getInfo().getVersion());
  }

  byte[] encodePosition(String key, long version) {
    return Bytes.concat(encodeKeyPrefix(key), Longs.toByteArray(CURRENT - version));
  }

  byte[] encodeNullVersionKey(String key) {
    return ShardKeys.encodePathKey(ShardKeys.NULL_VERSIONS, bucketId, key);
  }

  /** Returns the prefix of the rows in VERSIONS that have exactly this key. */
  byte[] encodeKeyPrefix(String key) {
    return Bytes.concat(
        ShardKeys.encodeEscapedPathKey(ShardKeys.VERSIONS, bucketId, key), new byte[2]);
  }

  BucketSettings readSettings() {
    return Objects.requireNonNullElse(
        rows.findRow(
            ShardKeys.encodeKey(ShardKeys.BUCKET_SETTINGS, bucketId), BucketSettings.parser()),
        BucketSettings.getDefaultInstance());
  }

  /** Returns the current file or delete marker. */
  @Nullable FileRow findCurrent(String key) {
    FileRow file = rows.findFile(bucketId, key);
    return file != null ? file : rows.findRow(encodePosition(key, CURRENT), FileRow.parser());
  }

  @Nullable FileRow findNoncurrent(String key, long version) {
    return rows.findRow(encodePosition(key, version), FileRow.parser());
  }

  @Nullable FileRow findByNumber(String key, long version) {
    FileRow current = findCurrent(key);
    return current == null || current.getInfo().getVersion() == version
        ? current
        : findNoncurrent(key, version);
  }

  /** Returns the file or delete marker with versionId, or the current one if that is empty. */
  @Nullable FileRow findVersion(String key, String versionId) {
    FileRow current = findCurrent(key);
    if (versionId.isEmpty()) {
      return current;
    }
    requireValidId(versionId);
    if (current == null || hasId(current, versionId)) {
      return current;
    }
    FileRow row =
        versionId.equals(VersionIds.NULL_ID)
            ? findNoncurrentNullVersion(key)
            : findNoncurrent(key, VersionIds.parseVersion(versionId));
    return row != null && hasId(row, versionId) ? row : null;
  }

  @Nullable FileRow findNoncurrentNullVersion(String key) {
    byte[] version = rows.reader().getValue(rows.purpose(), encodeNullVersionKey(key));
    return version == null ? null : findNoncurrent(key, Longs.fromByteArray(version));
  }

  /** Seeks from row, and so never steps over the tombstones of newer versions. */
  @Nullable FileRow findOlderVersion(FileRow row) {
    String key = row.getInfo().getKey();
    return findFirst(encodeKeyPrefix(key), encodePosition(key, row.getInfo().getVersion() - 1));
  }

  /** Returns the row of the file that has a node with this name, which may be hidden. */
  @Nullable FileRow findNamedFile(NameRow name) {
    return name.getNoncurrentVersion() == 0
        ? rows.findFile(bucketId, name.getPath())
        : findNoncurrent(name.getPath(), name.getNoncurrentVersion());
  }

  /** Returns some file, version or delete marker of the bucket, or null if it is empty. */
  @Nullable FileRow findAnyRow() {
    byte[] files = ShardKeys.encodeKey(ShardKeys.FILES, bucketId);
    byte[] versions = ShardKeys.encodeKey(ShardKeys.VERSIONS, bucketId);
    FileRow file = findFirst(files, files);
    return file != null ? file : findFirst(versions, versions);
  }

  private @Nullable FileRow findFirst(byte[] prefix, byte[] startKey) {
    List<FileRow> found = new ArrayList<>();
    rows.scanRows(prefix, startKey, FileRow.parser(), (_, row) -> !found.add(row));
    return found.isEmpty() ? null : found.getFirst();
  }

  static void requireValidId(String versionId) {
    if (!VersionIds.isValid(versionId)) {
      throw new RejectedRequestException(
          "InvalidArgument", "'%.64s' is not a valid version id", versionId);
    }
  }

  private static boolean hasId(FileRow row, String versionId) {
    return VersionIds.formatId(row.getInfo()).equals(versionId);
  }
}
