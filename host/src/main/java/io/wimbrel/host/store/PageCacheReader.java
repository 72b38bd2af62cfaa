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
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads small ranges of one file without waiting for the disk, for which Java has no API. That
 * needs a further descriptor, so only a file with many small reads gets one. Thread-safe, except
 * that no read may overlap or follow close.
 */
final class PageCacheReader implements AutoCloseable {
  private static final int MAX_READ_BYTES = 32 << 10;
  private static final int READS_BEFORE_OPEN = 16;
  private static final int RWF_NOWAIT = 8;
  private static final int IO_VECTOR_BYTES = 2 * Long.BYTES;

  private static final MethodHandle PREADV2 =
      linkFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

  /** A struct iovec, followed by the buffer to which it points. */
  private static final ThreadLocal<MemorySegment> IO_VECTOR =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(IO_VECTOR_BYTES + MAX_READ_BYTES, Long.BYTES));

  private final Path path;
  private final AtomicLong readCount = new AtomicLong();
  private volatile int descriptor = -1;

  PageCacheReader(Path path) {
    this.path = path;
  }

  /** Returns null without a descriptor, if a page is not cached, and after any error. */
  byte @Nullable [] tryReadBytes(long offset, int length) {
    if (length > MAX_READ_BYTES) {
      return null;
    }
    try {
      if (descriptor < 0 && readCount.incrementAndGet() == READS_BEFORE_OPEN) {
        descriptor = NativeFiles.openFile(path);
      }
      if (descriptor < 0) {
        return null;
      }
      MemorySegment vector = IO_VECTOR.get();
      vector.set(JAVA_LONG, 0, vector.address() + IO_VECTOR_BYTES);
      vector.set(JAVA_LONG, Long.BYTES, length);
      long byteCount = (long) PREADV2.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT);
      return byteCount == length
          ? vector.asSlice(IO_VECTOR_BYTES, length).toArray(JAVA_BYTE)
          : null;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open or preadv2 for " + path, e);
    }
  }

  @Override
  public void close() {
    try {
      if (descriptor >= 0) {
        NativeFiles.closeFile(descriptor);
        descriptor = -1;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call close for " + path, e);
    }
  }
}
