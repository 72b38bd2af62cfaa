package io.wimbrel.codec;

/** Loads a kernel's inputs into the cache. Java has no prefetch instruction. */
final class RowPrefetcher {
  /** Bytes of each input that stay in the L2 cache until the kernel has read them. */
  static final int WINDOW_BYTES = 16384;

  private static final int CACHE_LINE_BYTES = 64;

  private RowPrefetcher() {}

  /**
   * Reads one byte of each cache line from start to end, row by row, so that many cache misses
   * overlap. It overwrites the first output at start, which keeps the compiler from removing the
   * loads.
   */
  static void prefetchRange(Rows inputs, Rows outputs, int start, int end) {
    int sum = 0;
    for (int row = 0; row < inputs.getCount(); row++) {
      byte[] input = inputs.arrays()[row];
      int offset = inputs.offsets()[row];
      for (int position = start; position < end; position += CACHE_LINE_BYTES) {
        sum += input[offset + position];
      }
    }
    outputs.arrays()[0][outputs.offsets()[0] + start] = (byte) sum;
  }
}
