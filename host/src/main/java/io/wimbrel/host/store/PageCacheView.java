package io.wimbrel.host.store;

import static io.wimbrel.host.store.NativeFiles.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * Tells which ranges of one file are in the page cache, and requests exactly a range from the disk.
 * It uses a mapping that is never accessed, so a read error raises no signal. Java's own mappings
 * cannot outgrow their file, and load it with read-ahead. Thread-safe, except that no call may
 * overlap or follow close.
 */
final class PageCacheView implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;

  /** Covers every offset of a segment, which may still grow. */
  private static final long MAPPING_BYTES = 1L << 31;

  /** Linux limits each advice to the device's read-ahead or request size, by default this. */
  private static final int MAX_ADVICE_BYTES = 128 << 10;

  private static final int MAX_QUERY_PAGES = 4096;

  /** A quarter of Linux's default vm.max_map_count. Further files are mapped for each call. */
  private static final Semaphore MAPPING_PERMITS = new Semaphore(16_384);

  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final int MADV_WILLNEED = 3;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MINCORE =
      linkFunction("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** The result of mincore: one byte for each page. */
  private static final ThreadLocal<MemorySegment> PAGE_STATES =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(MAX_QUERY_PAGES));

  private interface PageOperation {
    boolean applyToPages(long address, long byteCount) throws Throwable;
  }

  private final Path path;
  private volatile long mappingAddress = MAP_FAILED;

  PageCacheView(Path path) {
    this.path = path;
  }

  /** Returns whether every page of the range is cached; false if the file cannot be mapped. */
  boolean isCached(long offset, long length) {
    return applyToRange(offset, length, PageCacheView::arePagesCached);
  }

  /** Starts to read the range and no further page. A read of it then triggers no read-ahead. */
  void requestRange(long offset, long length) {
    var _ = applyToRange(offset, length, PageCacheView::requestPages);
  }

  @Override
  public synchronized void close() {
    if (mappingAddress != MAP_FAILED) {
      unmapFile(mappingAddress);
      mappingAddress = MAP_FAILED;
      MAPPING_PERMITS.release();
    }
  }

  private boolean applyToRange(long offset, long length, PageOperation operation) {
    long startOffset = offset - offset % PAGE_BYTES;
    try {
      long address = mappingAddress == MAP_FAILED ? mapFile() : mappingAddress;
      if (address == MAP_FAILED) {
        return false;
      }
      boolean result = operation.applyToPages(address + startOffset, offset + length - startOffset);
      if (address != mappingAddress) {
        unmapFile(address);
      }
      return result;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot access the page cache of " + path, e);
    }
  }

  private static boolean arePagesCached(long address, long byteCount) throws Throwable {
    long pageCount = Math.ceilDiv(byteCount, PAGE_BYTES);
    MemorySegment states = PAGE_STATES.get();
    boolean cached =
        pageCount <= MAX_QUERY_PAGES && (int) MINCORE.invokeExact(address, byteCount, states) == 0;
    for (int page = 0; cached && page < pageCount; page++) {
      cached = (states.get(JAVA_BYTE, page) & 1) != 0;
    }
    return cached;
  }

  private static boolean requestPages(long address, long byteCount) throws Throwable {
    for (long offset = 0; offset < byteCount; offset += MAX_ADVICE_BYTES) {
      long adviceBytes = Math.min(MAX_ADVICE_BYTES, byteCount - offset);
      MADVISE.invokeExact(address + offset, adviceBytes, MADV_WILLNEED);
    }
    return true;
  }

  /** Returns MAP_FAILED, mappingAddress, or a mapping that the caller must remove. */
  private synchronized long mapFile() throws Throwable {
    if (mappingAddress != MAP_FAILED) {
      return mappingAddress;
    }
    int descriptor = NativeFiles.openFile(path);
    if (descriptor < 0) {
      return MAP_FAILED;
    }
    long address =
        (long) MMAP.invokeExact(0L, MAPPING_BYTES, PROT_READ, MAP_SHARED, descriptor, 0L);
    NativeFiles.closeFile(descriptor);
    if (address != MAP_FAILED && MAPPING_PERMITS.tryAcquire()) {
      mappingAddress = address;
    }
    return address;
  }

  private void unmapFile(long address) {
    try {
      MUNMAP.invokeExact(address, MAPPING_BYTES);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call munmap for " + path, e);
    }
  }
}
