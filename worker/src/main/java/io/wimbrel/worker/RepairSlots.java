package io.wimbrel.worker;

import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides how many more repairs a worker can begin at once, from memory, delay and failures. */
final class RepairSlots {
  private static final long TRIAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double FAILURE_WEIGHT = 0.1;

  private static final long SMALL_REPAIR_BYTES = 128 << 10;

  /** The long batches of a throttled worker double the duration of a repair. */
  private static final int MIN_THROTTLED_LIMIT = 512;

  private final ConcurrencyLimit concurrency = new ConcurrencyLimit();
  private final long maxRepairBytes;
  private final int safeHealth;
  private final CpuThrottle throttle;
  private long freeBytes;
  private int usedCount;
  private double failureFraction;
  private long lastFailureNanos;

  RepairSlots(int memoryMib, long maxRepairBytes, int safeHealth, CpuThrottle throttle) {
    this.throttle = throttle;
    this.safeHealth = safeHealth;
    this.maxRepairBytes = Math.max(1, maxRepairBytes);
    freeBytes = (long) memoryMib << 20;
    if (maxRepairBytes > freeBytes) {
      throw new IllegalArgumentException(
          "worker_memory_mib must be at least %d to repair one full chunk, but was %d"
              .formatted(Math.ceilDiv(maxRepairBytes, 1 << 20), memoryMib));
    }
  }

  /**
   * A chunk's length is unknown until its repair begins, so each slot has room for a full chunk.
   */
  int getFreeCount(long nowNanos) {
    if (isFailing()) {
      return usedCount == 0 && nowNanos - lastFailureNanos >= TRIAL_INTERVAL_NANOS ? 1 : 0;
    }
    int limit = Math.max(getLimit(), throttle.isActive(nowNanos) ? MIN_THROTTLED_LIMIT : 0);
    return Math.clamp(
        freeBytes / maxRepairBytes,
        0,
        Math.clamp(limit - usedCount, 0, throttle.getAllowedCount(nowNanos)));
  }

  int getLimit() {
    return concurrency.getLimit();
  }

  /** Returns whether most recent attempts failed because hosts or shards did not answer. */
  boolean isFailing() {
    return failureFraction > 0.5;
  }

  void acquireSlot(ActiveRepair repair) {
    repair.startConcurrency = ++usedCount;
    throttle.recordGrant();
    resizeReservation(repair, maxRepairBytes);
  }

  /** Records that the repair's record was read, and that its transfer needs memoryBytes. */
  void recordStart(ActiveRepair repair, long memoryBytes) {
    resizeReservation(repair, memoryBytes);
    concurrency.recordStart(classifyRepair(repair));
    throttle.recordStart(classifyRepair(repair));
  }

  void recordClientRead(long nowNanos) {
    throttle.recordClientRead(nowNanos);
  }

  private void resizeReservation(ActiveRepair repair, long bytes) {
    long newBytes = Math.min(bytes, maxRepairBytes);
    freeBytes += repair.reservedBytes - newBytes;
    repair.reservedBytes = newBytes;
  }

  void releaseSlot(ActiveRepair repair) {
    usedCount--;
    resizeReservation(repair, 0);
  }

  void recordTransfer(@Nullable RepairResult result, long nowNanos) {
    if (result == null
        || (result.commit().getReplacementsCount() == 0
            && result.failedRequestCount() > result.succeededRequestCount())) {
      recordFailure(nowNanos);
    } else if (result.succeededRequestCount() > 0 || result.commit().getReplacementsCount() > 0) {
      // One successful trial ends the failing state; a few more failures restore it.
      failureFraction = Math.min(0.4, failureFraction * (1 - FAILURE_WEIGHT));
    }
  }

  void recordFailure(long nowNanos) {
    failureFraction += (1 - failureFraction) * FAILURE_WEIGHT;
    lastFailureNanos = nowNanos;
  }

  void recordCommit(ActiveRepair repair, long nowNanos) {
    concurrency.recordRepair(
        classifyRepair(repair),
        repair.startConcurrency,
        nowNanos - repair.grantedNanos,
        repair.getQueueDelayNanos(nowNanos));
  }

  private ConcurrencyLimit.RepairKind classifyRepair(ActiveRepair repair) {
    boolean atRisk = repair.grant.getHealth() < safeHealth;
    if (repair.reservedBytes > SMALL_REPAIR_BYTES) {
      return atRisk ? ConcurrencyLimit.RepairKind.LARGE_AT_RISK : ConcurrencyLimit.RepairKind.LARGE;
    }
    return atRisk ? ConcurrencyLimit.RepairKind.SMALL_AT_RISK : ConcurrencyLimit.RepairKind.SMALL;
  }
}
