package io.wimbrel.gateway.http;

import java.nio.ByteBuffer;

/** A sequence of bytes that can release its buffers and fetch them again. Not thread-safe. */
public interface ResponseBody {
  long getRemainingBytes();

  /** Waits for the next bytes, and returns how many can be copied; 0 only at the end. */
  int awaitBytes();

  /** Consumes count bytes, from 1 to the result of the preceding {@link #awaitBytes}. */
  void copyBytes(ByteBuffer target, int count);

  /** Discards the buffered bytes, and returns whether that released any memory. */
  boolean releaseMemory();
}
