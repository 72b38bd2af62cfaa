package io.wimbrel.worker;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * Decides when polls and commits are sent. An RPC costs as much as tens of the repairs in it, so
 * batches grow with the number and size of active repairs, of which they delay a small fraction.
 */
final class BatchLimits {
  private static final long BASE_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long POLL_NANOS_PER_REPAIR = 30_000;

  /** A commit costs several times as much as a poll: it is replicated, and synced three times. */
  private static final long COMMIT_NANOS_PER_REPAIR = 100_000;

  private static final long MAX_COUNT_DELAY_NANOS = Duration.ofMillis(240).toNanos();

  /** About a tenth of the time in which a worker moves a MiB when nothing but its CPU limits it. */
  private static final long DELAY_NANOS_PER_MIB = 100_000;

  private static final long MAX_SIZE_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** Each shard then receives at most 200 commits per second, and the scheduler 400 polls. */
  private static final long LINGER_NANOS_PER_WORKER = Duration.ofMillis(5).toNanos();

  /** Makes the last repairs of a backlog wait only briefly. */
  private static final long LINGER_NANOS_PER_REPAIR = Duration.ofMillis(10).toNanos();

  /** Lease renewals take the waiting commits along twice a second. */
  private static final long MAX_LINGER_NANOS = Duration.ofMillis(600).toNanos();

  private static final int LINGER_DURATION_DIVISOR = 4;

  private BatchLimits() {}

  /**
   * Returns how long a commit waits for others because many workers share each shard, and a poll
   * half as long. See journal/control-messages.md.
   *
   * @param transferCount the repairs whose commits may still join
   * @param repairNanos the mean duration of a repair; 0 if unknown
   */
  static long computeLingerNanos(int workerCount, int transferCount, long repairNanos) {
    return Longs.min(
        MAX_LINGER_NANOS,
        LINGER_NANOS_PER_WORKER * workerCount,
        LINGER_NANOS_PER_REPAIR * transferCount,
        repairNanos == 0 ? MAX_LINGER_NANOS : repairNanos / LINGER_DURATION_DIVISOR);
  }

  /** Returns how long a poll for few slots may wait while transfers of activeBytes run. */
  static long computePollDelayNanos(int activeCount, long activeBytes) {
    return computeDelayNanos(activeCount * POLL_NANOS_PER_REPAIR, activeBytes);
  }

  /** Returns how long a small commit may wait while transfers of activeBytes run. */
  static long computeCommitDelayNanos(int activeCount, long activeBytes) {
    return computeDelayNanos(activeCount * COMMIT_NANOS_PER_REPAIR, activeBytes);
  }

  private static long computeDelayNanos(long countDelayNanos, long activeBytes) {
    return BASE_DELAY_NANOS
        + Math.min(MAX_COUNT_DELAY_NANOS, countDelayNanos)
        + Math.min(MAX_SIZE_DELAY_NANOS, (activeBytes >> 20) * DELAY_NANOS_PER_MIB);
  }
}
