package io.wimbrel.host.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.Buffer;
import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file without waiting for the disk, for which Java has no API. Thread-safe. The caller
 * keeps the file open.
 */
final class PageCacheReader {
  private static final int RWF_NOWAIT = 8;

  /** A struct iovec: an address and a length. */
  private static final ThreadLocal<ByteBuffer> IO_VECTOR =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.nativeOrder()));

  @SuppressWarnings("restricted")
  private static final MethodHandle PREADV2 =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("preadv2"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));

  private final int descriptor;

  private PageCacheReader(FileDescriptor file) {
    // Opening the file again would double the descriptors of a host, which has one per segment.
    try {
      Field field = FileDescriptor.class.getDeclaredField("fd");
      field.setAccessible(true);
      descriptor = field.getInt(file);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the field fd of java.io.FileDescriptor", e);
    }
  }

  /**
   * Returns null if the file system has no non-blocking reads. The first byte of file must be in
   * the page cache.
   */
  static @Nullable PageCacheReader tryCreate(FileDescriptor file) {
    var reader = new PageCacheReader(file);
    return reader.tryReadFully(ByteBuffer.allocateDirect(1), 0) ? reader : null;
  }

  /**
   * Fills the remaining space of target, a direct buffer, without moving its position. Returns
   * false if a page is not cached, at the end of the file, and after any error.
   */
  boolean tryReadFully(ByteBuffer target, long offset) {
    if (!target.isDirect()) {
      throw new IllegalArgumentException("target must be a direct buffer, but was " + target);
    }
    ByteBuffer vector =
        IO_VECTOR
            .get()
            .putLong(0, Buffer.memoryAddress(target) + target.position())
            .putLong(Long.BYTES, target.remaining());
    try {
      long byteCount =
          (long)
              PREADV2.invokeExact(descriptor, Buffer.memoryAddress(vector), 1, offset, RWF_NOWAIT);
      return byteCount == target.remaining();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call preadv2 on descriptor " + descriptor, e);
    } finally {
      Reference.reachabilityFence(target);
    }
  }
}
