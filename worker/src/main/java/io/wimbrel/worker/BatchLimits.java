package io.wimbrel.worker;

import java.time.Duration;

/**
 * Decides when polls and commits are sent. An RPC costs as much as tens of the repairs in it, so
 * batches grow with the number and size of active repairs, of which they delay a small fraction.
 */
final class BatchLimits {
  private static final long BASE_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long DELAY_NANOS_PER_REPAIR = 30_000;

  /** About a tenth of the time in which a worker moves a MiB when nothing but its CPU limits it. */
  private static final long DELAY_NANOS_PER_MIB = 100_000;

  private static final long MAX_SIZE_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MIN_FULL_SIZE = 128;

  private BatchLimits() {}

  /** Returns the size at which a batch is sent without delay. */
  static int computeFullSize(int activeCount) {
    return Math.max(MIN_FULL_SIZE, activeCount / 8);
  }

  /** Returns how long a smaller batch may wait while transfers of activeBytes run. */
  static long computeDelayNanos(int activeCount, long activeBytes) {
    return BASE_DELAY_NANOS
        + activeCount * DELAY_NANOS_PER_REPAIR
        + Math.min(MAX_SIZE_DELAY_NANOS, (activeBytes >> 20) * DELAY_NANOS_PER_MIB);
  }
}
