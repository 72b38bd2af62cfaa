package io.wimbrel.codec;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The process's pool of large piece buffers, which a garbage collector would copy while their
 * transfers are in flight. An allocation evicts as many bytes of other lengths, so the pool does
 * not outgrow the peak use. Releasing is optional; see journal/repair-throughput.md.
 */
public final class PieceBuffers {
  private static final int MIN_POOLED_BYTES = 32 * 1024;

  /** Nonempty stacks by buffer length, least recently used first. */
  private static final SequencedMap<Integer, Deque<byte[]>> FREE_BUFFERS =
      new LinkedHashMap<>(16, 0.75f, true);

  private static long maxPoolBytes = Runtime.getRuntime().maxMemory() / 4;
  private static long pooledBytes;

  private PieceBuffers() {}

  /** Replaces the default limit of a quarter of the heap. */
  public static synchronized void setMaxPoolBytes(long byteCount) {
    maxPoolBytes = byteCount;
  }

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

  /** Removes the buffers of pieceMask from pieces, and offers them for reuse. */
  public static void releasePieces(byte[][] pieces, long pieceMask) {
    for (int index = 0; index < pieces.length; index++) {
      if (pieces[index] != null && PieceMasks.containsIndex(pieceMask, index)) {
        releaseBuffer(pieces[index]);
        pieces[index] = null;
      }
    }
  }

  private static synchronized byte @Nullable [] takeFreeBuffer(int length) {
    if (FREE_BUFFERS.containsKey(length)) {
      return removeBuffer(length);
    }
    shrinkPool(Math.max(0, pooledBytes - length));
    return null;
  }

  private static synchronized void addFreeBuffer(byte[] buffer) {
    FREE_BUFFERS.computeIfAbsent(buffer.length, _ -> new ArrayDeque<>()).push(buffer);
    pooledBytes += buffer.length;
    shrinkPool(maxPoolBytes);
  }

  private static void shrinkPool(long maxBytes) {
    while (pooledBytes > maxBytes) {
      removeBuffer(FREE_BUFFERS.sequencedKeySet().getFirst());
    }
  }

  private static byte[] removeBuffer(int length) {
    Deque<byte[]> buffers = Objects.requireNonNull(FREE_BUFFERS.get(length));
    if (buffers.size() == 1) {
      FREE_BUFFERS.remove(length);
    }
    pooledBytes -= length;
    return buffers.pop();
  }
}
