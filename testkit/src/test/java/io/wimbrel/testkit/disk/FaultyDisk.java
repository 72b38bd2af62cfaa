package io.wimbrel.testkit.disk;

import com.google.common.collect.Range;
import io.wimbrel.host.store.DiskAccess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A disk with unreadable sectors, failing writes, a size limit and a record of what is synced. */
final class FaultyDisk implements DiskAccess, DiskObserver {
  final Map<Path, Range<Long>> unreadableRanges = new ConcurrentHashMap<>();
  final Set<Path> readFiles = ConcurrentHashMap.newKeySet();
  final PageCacheModel pageCache = new PageCacheModel();
  final AtomicInteger failedWriteCount = new AtomicInteger();
  final AtomicInteger syncCount = new AtomicInteger();
  volatile Predicate<Path> unwritableFiles = _ -> false;
  volatile Predicate<Path> unsyncableFiles = _ -> false;
  volatile Runnable syncListener = () -> {};
  volatile boolean truncationFails;
  volatile long usableBytes = 1L << 40;

  @Override
  public FileChannel openFile(Path path, OpenOption... options) throws IOException {
    return new ObservedChannel(this, path, options) {
      @Override
      public FileChannel truncate(long size) throws IOException {
        if (truncationFails) {
          throw countWriteError();
        }
        return super.truncate(size);
      }
    };
  }

  @Override
  public long getUsableBytes(Path directory) {
    return usableBytes;
  }

  @Override
  public void observeOperation(Operation operation, Path path, long offset, long length)
      throws IOException {
    if (operation == Operation.READ) {
      readFiles.add(path);
      Range<Long> unreadable = unreadableRanges.get(path);
      if (unreadable != null && unreadable.isConnected(Range.closed(offset, offset + length - 1))) {
        throw new IOException("Input/output error");
      }
    } else if (operation == Operation.WRITE) {
      if (unwritableFiles.test(path)) {
        throw countWriteError();
      }
      pageCache.recordWrite(path, offset, length);
    } else if (operation == Operation.SYNC) {
      if (unsyncableFiles.test(path)) {
        pageCache.recordSync(path, false);
        throw countWriteError();
      }
      syncListener.run();
      syncCount.incrementAndGet();
      pageCache.recordSync(path, true);
    }
  }

  private IOException countWriteError() {
    failedWriteCount.incrementAndGet();
    return new IOException("Input/output error");
  }
}
