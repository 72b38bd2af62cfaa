package io.wimbrel.worker;

import java.time.Duration;

/**
 * Adapts the number of concurrent repairs so that a repair spends about as long in queues as it
 * would take without them. That keeps the bottleneck busy, and bounds the wait of a newly granted
 * chunk. Completed repairs at most double or halve the limit in one repair duration.
 *
 * <p>A <em>small</em> repair costs mostly per request, and less in larger batches. A shortage of
 * CPU delays it as congestion does, but a lower limit would deepen that shortage
 * (journal/sustained-operation.md).
 */
final class ConcurrencyLimit {
  /** How a repair affects the limit. */
  enum RepairKind {
    LARGE,
    /** Accepts twice the queue delay, which fills more of the hosts' bandwidth. */
    LARGE_AT_RISK,
    /** Does not lower the limit below its initial value. */
    SMALL,
    /** A small repair of a chunk at risk, which also accepts the longest queue delay. */
    SMALL_AT_RISK;

    boolean isSmall() {
      return this == SMALL || this == SMALL_AT_RISK;
    }
  }

  static final int MINIMUM = 8;
  static final int MAXIMUM = 8000;
  private static final int INITIAL = 256;
  private static final int INITIAL_AT_RISK = 3000;

  private static final long MIN_TARGET_DELAY_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MAX_TARGET_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private double limit = INITIAL;
  private long lastQueueDelayNanos;

  /** The part of the limit that starts added, without evidence from a completed repair. */
  private int provisionalCount;

  int getLimit() {
    return (int) limit;
  }

  /**
   * Lets a backlog of small chunks at risk fill the batches before its first repair completes. Safe
   * chunks do not get those slots, because they would delay the ones at risk.
   */
  void recordStart(RepairKind kind) {
    if (kind == RepairKind.SMALL_AT_RISK
        && limit < INITIAL_AT_RISK
        && lastQueueDelayNanos < MAX_TARGET_DELAY_NANOS / 2) {
      limit++;
      provisionalCount++;
    } else if (kind == RepairKind.SMALL) {
      limit = Math.max(Math.min(limit, INITIAL), limit - provisionalCount);
      provisionalCount = 0;
    }
  }

  /** Records a repair that started as one of startConcurrency and took durationNanos in all. */
  void recordRepair(
      RepairKind kind, int startConcurrency, long durationNanos, long queueDelayNanos) {
    lastQueueDelayNanos = queueDelayNanos;
    long serviceNanos = durationNanos - queueDelayNanos;
    long acceptedNanos =
        switch (kind) {
          case LARGE, SMALL -> serviceNanos;
          case LARGE_AT_RISK -> 2 * serviceNanos;
          case SMALL_AT_RISK -> MAX_TARGET_DELAY_NANOS;
        };
    long targetNanos = Math.clamp(acceptedNanos, MIN_TARGET_DELAY_NANOS, MAX_TARGET_DELAY_NANOS);
    double change = Math.max(-0.5, 1 - (double) queueDelayNanos / targetNanos);
    // A repair that started at a much different concurrency says nothing about the current limit.
    if (change > 0 ? limit < 2.0 * startConcurrency : limit > 0.5 * startConcurrency) {
      double minimum = kind.isSmall() ? Math.min(limit, INITIAL) : MINIMUM;
      limit = Math.clamp(limit + change, minimum, MAXIMUM);
    }
  }
}
