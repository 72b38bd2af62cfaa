package io.wimbrel.protocol.piece;

import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Reads a non-blocking socket directly into a heap array. The JDK and Netty read only into direct
 * memory, which costs a second copy.
 */
final class HeapSocketReader {
  private static final int MSG_DONTWAIT = 0x40;

  /** A critical call may access the heap. It delays safepoints, so it must not block. */
  @SuppressWarnings("restricted")
  private static final MethodHandle RECV =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("recv"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_INT,
                  ValueLayout.ADDRESS,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_INT),
              Linker.Option.critical(true));

  private HeapSocketReader() {}

  /**
   * Reads up to maxBytes into target, and returns their number. It is 0 when none are available,
   * and also after an error or the end of the stream, which the channel's next read detects.
   */
  static int readBytes(UnixChannel channel, ByteBuffer target, int maxBytes) {
    long length = Math.min(maxBytes, target.remaining());
    try {
      int count =
          (int)
              Math.max(
                  0,
                  (long)
                      RECV.invokeExact(
                          channel.fd().intValue(),
                          MemorySegment.ofBuffer(target),
                          length,
                          MSG_DONTWAIT));
      target.position(target.position() + count);
      return count;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call recv on " + channel, e);
    }
  }
}
