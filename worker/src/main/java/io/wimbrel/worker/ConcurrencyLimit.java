package io.wimbrel.worker;

import java.time.Duration;

/**
 * Adapts the number of concurrent repairs so that a repair spends about as long in queues as it
 * would take without them. That keeps the bottleneck busy, and bounds the wait of a newly granted
 * chunk. The limit at most doubles or halves in one repair duration.
 */
final class ConcurrencyLimit {
  static final int MINIMUM = 8;
  static final int MAXIMUM = 4000;

  private static final int INITIAL = 256;
  private static final long MIN_TARGET_DELAY_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MAX_TARGET_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private double limit = INITIAL;

  int getLimit() {
    return (int) limit;
  }

  /** Records a repair that started as one of startConcurrency and took durationNanos in all. */
  void recordRepair(int startConcurrency, long durationNanos, long queueDelayNanos) {
    double targetNanos =
        (double)
            Math.clamp(
                durationNanos - queueDelayNanos, MIN_TARGET_DELAY_NANOS, MAX_TARGET_DELAY_NANOS);
    double change = Math.max(-0.5, 1 - queueDelayNanos / targetNanos);
    // A repair that started at a much different concurrency says nothing about the current limit.
    if (change > 0 ? limit < 2.0 * startConcurrency : limit > 0.5 * startConcurrency) {
      limit = Math.clamp(limit + change, MINIMUM, MAXIMUM);
    }
  }
}
