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

  private double meanRepairNanos;
  private long busySinceRepairNanos;
  private long lastBusyNanos;
  private int runningCount;

  /** May overflow: only its difference from runningCount times the current time is used. */
  private long grantedNanosSum;

  private @Nullable Long lastTimeoutNanos;

  /** Returns the lease timeout of a worker if another needs fastestNanos per repair. */
  static Duration computeLeaseTimeout(long fastestNanos) {
    return Duration.ofNanos(TIMEOUT_FACTOR * fastestNanos);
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

  void recordGrant(long grantedNanos) {
    runningCount++;
    grantedNanosSum += grantedNanos;
  }

  void recordGrantEnd(long grantedNanos) {
    runningCount--;
    grantedNanosSum -= grantedNanos;
  }

  void recordRepair(long durationNanos) {
    meanRepairNanos =
        MovingAverage.addSample(meanRepairNanos, (double) durationNanos, SAMPLE_WEIGHT);
    busySinceRepairNanos = 0;
  }

  /** Records a grant whose lease expired after durationNanos. */
  void recordTimeout(long durationNanos, long nowNanos) {
    meanRepairNanos = Math.max(meanRepairNanos, (double) durationNanos);
    lastTimeoutNanos = nowNanos;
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

  /** Returns whether grants should wait for a worker that needs fastestNanos per repair. */
  boolean isSlow(long fastestNanos, long nowNanos) {
    return lastTimeoutNanos != null
        && nowNanos - lastTimeoutNanos < EXPIRY_NANOS
        && estimateRepairNanos(nowNanos) > SLOW_FACTOR * fastestNanos;
  }

  /** An estimate outlasts the running repairs of equally slow workers. */
  private boolean isExpired(long nowNanos) {
    return nowNanos - lastBusyNanos >= Math.max(EXPIRY_NANOS, (long) meanRepairNanos);
  }
}
