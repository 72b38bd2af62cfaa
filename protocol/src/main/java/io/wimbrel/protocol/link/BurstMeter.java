package io.wimbrel.protocol.link;

/**
 * Measures a link's capacity from consecutive slices that all waited in its queue, which takes only
 * a few of them if they arrive evenly. A pause of either process, or of TCP, distorts the result by
 * at most its own length, so the burst must last several times as long as its longest interval.
 */
final class BurstMeter {
  private static final int MIN_LENGTH_RATIO = 6;

  private long totalBytes;
  private long totalNanos;
  private long maxIntervalNanos;

  /** Records a slice that arrived elapsedNanos after the previous one. */
  void recordSlice(int byteCount, long elapsedNanos, long delayNanos) {
    if (delayNanos < elapsedNanos / 2) {
      clearSamples();
    } else {
      totalBytes += byteCount;
      totalNanos += elapsedNanos;
      maxIntervalNanos = Math.max(maxIntervalNanos, elapsedNanos);
    }
  }

  /** Returns whether the current burst is even enough, and has lasted minNanos. */
  boolean hasMeasurement(long minNanos) {
    return totalNanos >= Math.max(minNanos, MIN_LENGTH_RATIO * maxIntervalNanos);
  }

  double getBytesPerNano() {
    return (double) totalBytes / totalNanos;
  }

  void clearSamples() {
    totalBytes = 0;
    totalNanos = 0;
    maxIntervalNanos = 0;
  }
}
