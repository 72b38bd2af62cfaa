package io.wimbrel.raft;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/**
 * A lower bound on the last synced index of a log, as 8 big-endian bytes. RocksDB takes a damaged
 * WAL record for a torn write and silently drops the rest, so only this bound tells the two apart.
 * It is raised after the log's sync and needs no sync of its own; it is synced when it is lowered.
 * Thread-safe.
 */
final class SyncedIndexFile implements AutoCloseable {
  /** Keeps the damage visible after a restart, whatever is appended meanwhile. */
  private static final long DAMAGED = Long.MAX_VALUE;

  private final RandomAccessFile file;
  private volatile long syncedIndex;

  SyncedIndexFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Compares the stored bound with the last index of the log that was just opened. */
  synchronized void checkLog(long lastIndex) throws IOException {
    syncedIndex = file.length() < Long.BYTES ? 0 : file.readLong();
    if (lastIndex < syncedIndex) {
      writeIndex(DAMAGED, true);
    } else {
      writeIndex(lastIndex, false);
    }
  }

  boolean isLogDamaged() {
    return syncedIndex == DAMAGED;
  }

  synchronized void raiseIndex(long index) throws IOException {
    if (index > syncedIndex) {
      writeIndex(index, false);
    }
  }

  /** Must precede the truncation of the log to index. */
  synchronized void lowerIndex(long index) throws IOException {
    if (index < syncedIndex && !isLogDamaged()) {
      writeIndex(index, true);
    }
  }

  synchronized void clearDamage(long lastIndex) throws IOException {
    if (isLogDamaged()) {
      writeIndex(lastIndex, true);
    }
  }

  private void writeIndex(long index, boolean sync) throws IOException {
    file.seek(0);
    file.write(Longs.toByteArray(index));
    if (sync) {
      file.getFD().sync();
    }
    syncedIndex = index;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
