package io.wimbrel.host.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether ranges of one file are in the page cache, with mincore. The test needs a mapping,
 * which costs more than a small read, so a file with many small reads stays mapped. Thread-safe.
 */
final class PageResidency implements AutoCloseable {
  private static final int MAX_SMALL_BYTES = 32 << 10;
  private static final int SMALL_READS_PER_MAPPING = 256;

  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final AtomicInteger unmappedReadCount = new AtomicInteger();
  private @Nullable Arena mappingArena;
  private MemorySegment mapping = MemorySegment.NULL;

  // replaceMapping takes ownership of the shared arena.
  @SuppressWarnings("MustBeClosedChecker")
  boolean isLoaded(FileChannel channel, long offset, long length) throws IOException {
    lock.readLock().lock();
    try {
      if (offset + length <= mapping.byteSize()) {
        return mapping.asSlice(offset, length).isLoaded();
      }
    } finally {
      lock.readLock().unlock();
    }
    // Mapping a range beyond the end of a damaged file would extend the file.
    if (offset + length > channel.size()) {
      return false;
    }
    if (length <= MAX_SMALL_BYTES
        && unmappedReadCount.incrementAndGet() % SMALL_READS_PER_MAPPING == 0) {
      Arena arena = Arena.ofShared();
      replaceMapping(arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, offset + length, arena));
    }
    try (var arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).isLoaded();
    }
  }

  @Override
  public void close() {
    replaceMapping(null, MemorySegment.NULL);
  }

  private void replaceMapping(@Nullable Arena arena, MemorySegment newMapping) {
    lock.writeLock().lock();
    try {
      if (mappingArena != null) {
        mappingArena.close();
      }
      mappingArena = arena;
      mapping = newMapping;
    } finally {
      lock.writeLock().unlock();
    }
  }
}
