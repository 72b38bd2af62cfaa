package io.wimbrel.codec;

/** Loads a kernel's inputs into the cache. Java has no prefetch instruction. */
final class RowPrefetcher {
  /** Bytes of each input that stay in the L2 cache until the kernel has read them. */
  static final int WINDOW_BYTES = 16384;

  private static final int CACHE_LINE_BYTES = 64;

  private RowPrefetcher() {}

  /**
   * Reads one byte of each cache line from start to end, row by row, so that many cache misses
   * overlap. It overwrites output[start], which keeps the compiler from removing the loads.
   */
  static void prefetchRange(byte[][] inputs, byte[] output, int start, int end) {
    int sum = 0;
    for (byte[] input : inputs) {
      for (int position = start; position < end; position += CACHE_LINE_BYTES) {
        sum += input[position];
      }
    }
    output[start] = (byte) sum;
  }
}
