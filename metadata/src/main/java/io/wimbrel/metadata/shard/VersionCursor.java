package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.FileRow;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the files, versions and delete markers under a key prefix: by key, and from the
 * newest. It merges two tables, so use it on a snapshot or under the shard's lock.
 */
final class VersionCursor {
  private static final int MAX_BATCH_ROWS = 128;

  private record PositionedRow(byte[] position, FileRow row) {}

  /** Reads ahead in batches that double, so that a seek discards no more than was consumed. */
  private final class TableScan {
    private final byte[] prefix;
    private final Deque<PositionedRow> buffer = new ArrayDeque<>();
    private byte[] nextKey;
    private int batchRowCount = 1;
    private boolean exhausted;

    TableScan(byte[] prefix) {
      this.prefix = prefix;
      nextKey = prefix;
    }

    @Nullable PositionedRow peekRow() {
      if (buffer.isEmpty() && !exhausted) {
        versions
            .rows()
            .scanRows(
                prefix,
                nextKey,
                FileRow.parser(),
                (key, row) -> {
                  buffer.add(new PositionedRow(versions.encodePosition(row), row));
                  nextKey = ShardKeys.getSuccessor(key);
                  return buffer.size() < batchRowCount;
                });
        exhausted = buffer.size() < batchRowCount;
        batchRowCount = Math.min(2 * batchRowCount, MAX_BATCH_ROWS);
      }
      return buffer.peek();
    }

    void skipBefore(byte[] storeKey) {
      buffer.removeIf(
          entry -> Arrays.compareUnsigned(versions.encodeRowKey(entry.row()), storeKey) < 0);
      if (Arrays.compareUnsigned(nextKey, storeKey) < 0) {
        nextKey = storeKey;
        batchRowCount = 1;
      }
    }
  }

  private final VersionRows versions;
  private final TableScan files;
  private final TableScan history;
  private @Nullable FileRow promotedRow;

  /**
   * Starts after a version of afterKey, which need not exist: after all of them if afterVersion is
   * VersionRows.END.
   */
  VersionCursor(VersionRows versions, String prefix, String afterKey, long afterVersion) {
    this.versions = versions;
    files = new TableScan(encodeFileKey(prefix));
    history = new TableScan(encodeHistoryPrefix(prefix));
    files.skipBefore(ShardKeys.getSuccessor(encodeFileKey(afterKey)));
    history.skipBefore(ShardKeys.getSuccessor(versions.encodePosition(afterKey, afterVersion)));
    if (afterVersion != VersionRows.END && afterKey.startsWith(prefix)) {
      // An older version is current if the newer ones have been deleted.
      FileRow current = versions.findCurrent(afterKey);
      if (current != null && current.getInfo().getVersion() < afterVersion) {
        promotedRow = current;
      }
    }
  }

  /** Returns null at the end. */
  @Nullable FileRow readNextRow() {
    if (promotedRow != null) {
      FileRow row = promotedRow;
      promotedRow = null;
      return row;
    }
    PositionedRow file = files.peekRow();
    PositionedRow version = history.peekRow();
    if (file != null
        && (version == null || Arrays.compareUnsigned(file.position(), version.position()) < 0)) {
      return files.buffer.remove().row();
    }
    return version == null ? null : history.buffer.remove().row();
  }

  /** Returns fewer than maxCount rows only at the end. */
  List<FileRow> readRows(int maxCount) {
    return Stream.generate(this::readNextRow).limit(maxCount).takeWhile(Objects::nonNull).toList();
  }

  /** Skips the remaining keys that start with keyPrefix. */
  void skipPrefix(String keyPrefix) {
    files.skipBefore(ShardKeys.getTextPrefixEnd(encodeFileKey(keyPrefix)));
    history.skipBefore(ShardKeys.getTextPrefixEnd(encodeHistoryPrefix(keyPrefix)));
  }

  private byte[] encodeFileKey(String key) {
    return ShardKeys.encodePathKey(ShardKeys.FILES, versions.bucketId(), key);
  }

  private byte[] encodeHistoryPrefix(String keyPrefix) {
    return ShardKeys.encodeEscapedPathKey(ShardKeys.VERSIONS, versions.bucketId(), keyPrefix);
  }
}
