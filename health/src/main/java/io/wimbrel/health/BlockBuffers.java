package io.wimbrel.health;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * A bounded, process-wide pool of buffers for posting blocks. An outage opens a cursor per host and
 * task, and new buffers for all of them would cost page faults or a garbage collection.
 */
final class BlockBuffers {
  /** Holds a full block of 13-bit differences, which suffice for about 20,000 hosts. */
  private static final int POOLED_BYTES =
      PostingBlock.HEADER_BYTES
          + PostingBlock.MAX_ENTRIES * 13 / Byte.SIZE
          + PostingBlock.PADDING_BYTES;

  private static final Queue<byte[]> FREE_BUFFERS = new ArrayBlockingQueue<>(2048);

  private BlockBuffers() {}

  /** Returns a buffer of at least byteCount bytes, with undefined contents. */
  static byte[] acquireBuffer(int byteCount) {
    if (byteCount < POOLED_BYTES / 4 || byteCount > POOLED_BYTES) {
      return new byte[byteCount];
    }
    byte[] buffer = FREE_BUFFERS.poll();
    return buffer == null ? new byte[POOLED_BYTES] : buffer;
  }

  static void releaseBuffer(byte[] buffer) {
    if (buffer.length == POOLED_BYTES) {
      FREE_BUFFERS.offer(buffer);
    }
  }
}
