package io.wimbrel.scheduler;

import io.wimbrel.protocol.link.MovingAverage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long one worker's repairs take. A worker is slow only in comparison with another, so no lease
 * expires while all of them are equally slow.
 */
final class WorkerSpeed {
  private static final int TIMEOUT_FACTOR = 3;

  /** Less than TIMEOUT_FACTOR, so that a chunk does not return to the worker that it just left. */
  private static final int SLOW_FACTOR = 2;

  /** A worker without grants yields no measurements, and its link may have recovered. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

  private static final double SAMPLE_WEIGHT = 0.25;

  /** The time of a grant, and the worker's commitBalance then. */
  record Start(long timeNanos, long commitBalance) {}

  /** The grants that ended with a commit, minus those that expired. */
  private long commitBalance;

  private double meanRepairNanos;
  private long busySinceRepairNanos;
  private long lastBusyNanos;
  private int runningCount;

  /** May overflow: only its difference from runningCount times the current time is used. */
  private long grantedNanosSum;

  private @Nullable Long lastTimeoutNanos;

  /** Returns the lease timeout of a worker if another needs fastNanos per repair. */
  static Duration computeLeaseTimeout(long fastNanos) {
    return Duration.ofNanos(TIMEOUT_FACTOR * fastNanos);
  }

  /** Records that the worker ran repairs for durationNanos. Call it before recording their ends. */
  void addBusyTime(long durationNanos, long nowNanos) {
    if (isExpired(nowNanos)) {
      meanRepairNanos = 0;
      busySinceRepairNanos = 0;
    }
    busySinceRepairNanos += durationNanos;
    lastBusyNanos = nowNanos;
  }

  Start recordGrant(long nowNanos) {
    runningCount++;
    grantedNanosSum += nowNanos;
    return new Start(nowNanos, commitBalance);
  }

  void recordGrantEnd(Start start) {
    runningCount--;
    grantedNanosSum -= start.timeNanos();
  }

  void recordRepair(Start start, long nowNanos) {
    commitBalance++;
    meanRepairNanos =
        MovingAverage.addSample(
            meanRepairNanos, (double) (nowNanos - start.timeNanos()), SAMPLE_WEIGHT);
    busySinceRepairNanos = 0;
  }

  /**
   * Records a grant whose lease expired. It counts against the worker only if most of the grants
   * that ended since start expired; otherwise the chunk's hosts were slow.
   */
  void recordTimeout(Start start, long nowNanos) {
    if (--commitBalance < start.commitBalance()) {
      meanRepairNanos = Math.max(meanRepairNanos, (double) (nowNanos - start.timeNanos()));
      lastTimeoutNanos = nowNanos;
    }
  }

  /**
   * Returns 0 for a worker without recent grants, so that it is tried. Running repairs count with
   * their mean age, because the short ones finish first.
   */
  long estimateRepairNanos(long nowNanos) {
    long meanAgeNanos = (runningCount * nowNanos - grantedNanosSum) / Math.max(1, runningCount);
    return isExpired(nowNanos)
        ? 0
        : Math.max(meanAgeNanos, Math.max((long) meanRepairNanos, busySinceRepairNanos));
  }

  /** Returns whether grants should wait for a worker that needs fastNanos per repair. */
  boolean isSlow(long fastNanos, long nowNanos) {
    return lastTimeoutNanos != null
        && nowNanos - lastTimeoutNanos < EXPIRY_NANOS
        && estimateRepairNanos(nowNanos) > SLOW_FACTOR * fastNanos;
  }

  /** An estimate outlasts the running repairs of equally slow workers. */
  private boolean isExpired(long nowNanos) {
    return nowNanos - lastBusyNanos >= Math.max(EXPIRY_NANOS, (long) meanRepairNanos);
  }
}
