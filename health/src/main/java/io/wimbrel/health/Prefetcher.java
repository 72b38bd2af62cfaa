package io.wimbrel.health;

/**
 * Loads memory into the processor's cache, for which Java has no instruction. The misses of these
 * short loops overlap; a loop that also computes waits for most of them in turn. One thread uses an
 * instance.
 */
final class Prefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** Keeps the compiler from eliminating the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  void prefetchBytes(byte[] bytes, int start, int end) {
    int sum = 0;
    for (int i = start; i < end; i += CACHE_LINE_BYTES) {
      sum += bytes[i];
    }
    loadedSum = sum;
  }

  void prefetchInts(int[] values) {
    int sum = 0;
    for (int i = 0; i < values.length; i += CACHE_LINE_BYTES / Integer.BYTES) {
      sum += values[i];
    }
    loadedSum = sum;
  }
}
