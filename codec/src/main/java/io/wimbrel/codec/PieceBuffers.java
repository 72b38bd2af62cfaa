package io.wimbrel.codec;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The process's pool of large piece buffers, which a garbage collector would copy while their
 * transfers are in flight. It keeps one length, because all full pieces have the same. Releasing is
 * optional; see journal/repair-throughput.md.
 */
public final class PieceBuffers {
  private static final int MIN_POOLED_BYTES = 32 * 1024;
  private static final long MAX_POOL_BYTES = Runtime.getRuntime().maxMemory() / 6;
  private static final Deque<byte[]> FREE_BUFFERS = new ArrayDeque<>();

  private PieceBuffers() {}

  /** Returns a buffer with undefined content. */
  public static byte[] acquireBuffer(int length) {
    byte[] buffer = length < MIN_POOLED_BYTES ? null : takeFreeBuffer(length);
    return buffer == null ? new byte[length] : buffer;
  }

  /** Offers buffer for reuse. No thread may access it afterwards. */
  public static void releaseBuffer(byte[] buffer) {
    if (buffer.length >= MIN_POOLED_BYTES) {
      addFreeBuffer(buffer);
    }
  }

  private static synchronized byte @Nullable [] takeFreeBuffer(int length) {
    return holdsLength(length) ? FREE_BUFFERS.pop() : null;
  }

  private static synchronized void addFreeBuffer(byte[] buffer) {
    if (!holdsLength(buffer.length)) {
      FREE_BUFFERS.clear();
    }
    if ((FREE_BUFFERS.size() + 1L) * buffer.length <= MAX_POOL_BYTES) {
      FREE_BUFFERS.push(buffer);
    }
  }

  private static boolean holdsLength(int length) {
    return !FREE_BUFFERS.isEmpty() && FREE_BUFFERS.getFirst().length == length;
  }
}
