package io.wimbrel.protocol.piece;

/**
 * Separates the queueing delay of received frames from their propagation. A transit time is the
 * receiver's clock minus the sender's, so it includes an unknown offset, which its minimum cancels.
 */
final class PathDelay {
  /** The minimum rises by 200 parts per million, because the two clocks drift apart. */
  private static final int DRIFT_DIVISOR = 5000;

  private boolean measured;
  private long minimumNanos;
  private long minimumTimeNanos;

  /** Adds a sample, and returns the time that it spent in queues. */
  long computeQueueNanos(long transitNanos, long nowNanos) {
    long queueNanos = transitNanos - minimumNanos - (nowNanos - minimumTimeNanos) / DRIFT_DIVISOR;
    if (measured && queueNanos > 0) {
      return queueNanos;
    }
    measured = true;
    minimumNanos = transitNanos;
    minimumTimeNanos = nowNanos;
    return 0;
  }
}
