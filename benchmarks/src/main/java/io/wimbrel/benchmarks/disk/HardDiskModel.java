package io.wimbrel.benchmarks.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.testkit.disk.DiskObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A disk that serves one operation at a time, in arrival order: 8 ms per seek or sync, and 150
 * MB/s. Opening a file for the first time and crossing an extent each cost a seek. Writes are paid
 * at their sync. Of the bytes read, only the last read of each file stays cached.
 */
final class HardDiskModel implements DiskObserver {
  private static final long SEEK_NANOS = 8_000_000;
  private static final long SYNC_NANOS = 8_000_000;
  private static final double NANOS_PER_BYTE = 1e9 / 150e6;
  private static final long EXTENT_BYTES = 8 << 20;

  private static final class FileState {
    long cachedStart;
    long cachedEnd;
    long writeEnd = -1;
    long dirtyNanos;
  }

  private final ReentrantLock lock = new ReentrantLock(true);
  private final Map<Path, FileState> files = new HashMap<>();
  private final AtomicLong busyNanos = new AtomicLong();
  private final boolean blocking;
  private @Nullable Path headPath;

  /** Creates a disk with an empty cache. Unless blocking is true, it only counts the time. */
  HardDiskModel(boolean blocking) {
    this.blocking = blocking;
  }

  /** Returns the total duration of the completed operations. */
  long getBusyNanos() {
    return busyNanos.get();
  }

  @Override
  public void observeOperation(Operation operation, Path path, long offset, long length) {
    lock.lock();
    try {
      long durationNanos = files.containsKey(path) ? 0 : SEEK_NANOS;
      FileState file = files.computeIfAbsent(path, _ -> new FileState());
      durationNanos +=
          switch (operation) {
            case OPEN -> 0;
            case READ -> readBytes(path, file, offset, offset + length);
            case WRITE -> {
              file.dirtyNanos +=
                  computeTransferNanos(offset == file.writeEnd, offset, offset + length);
              file.writeEnd = offset + length;
              yield 0;
            }
            case SYNC -> syncFile(file);
          };
      if (blocking) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(durationNanos));
      }
      busyNanos.addAndGet(durationNanos);
    } finally {
      lock.unlock();
    }
  }

  private long readBytes(Path path, FileState file, long start, long end) {
    long uncachedStart = start >= file.cachedStart ? Math.max(start, file.cachedEnd) : start;
    if (uncachedStart >= end) {
      return 0;
    }
    boolean sequential = path.equals(headPath) && uncachedStart == file.cachedEnd;
    headPath = path;
    file.cachedStart = start;
    file.cachedEnd = end;
    return computeTransferNanos(sequential, uncachedStart, end);
  }

  private long syncFile(FileState file) {
    long durationNanos = file.dirtyNanos + SYNC_NANOS;
    file.dirtyNanos = 0;
    file.writeEnd = -1;
    headPath = null;
    return durationNanos;
  }

  private static long computeTransferNanos(boolean sequential, long start, long end) {
    long seekCount = (sequential ? 0 : 1) + end / EXTENT_BYTES - start / EXTENT_BYTES;
    return seekCount * SEEK_NANOS + (long) ((end - start) * NANOS_PER_BYTE);
  }
}
