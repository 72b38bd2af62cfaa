package io.wimbrel.worker;

import io.wimbrel.transfer.RepairResult;
import java.time.Duration;

/** Decides how many more repairs a worker can begin at once, from memory, delay and failures. */
final class RepairSlots {
  private static final long TRIAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FAILURE_EXPIRY_NANOS = Duration.ofSeconds(15).toNanos();
  private static final double FAILURE_WEIGHT = 0.1;

  static final long SMALL_REPAIR_BYTES = 128 << 10;

  /** The long batches of a throttled worker double the duration of a repair. */
  private static final int MIN_THROTTLED_LIMIT = 512;

  private final ConcurrencyLimit concurrency = new ConcurrencyLimit();
  private final long maxRepairBytes;
  private final int safeHealth;
  private final CpuThrottle throttle;
  private final TransferWindow window;
  private long freeBytes;
  private int usedCount;
  private int retryingCount;
  private int atRiskCount;
  private double failureFraction;
  private long lastFailureNanos;

  RepairSlots(
      int memoryMib,
      long maxRepairBytes,
      int safeHealth,
      CpuThrottle throttle,
      TransferWindow window) {
    this.window = window;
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
    int freeCount = countUnusedSlots(nowNanos);
    if (isFailing()) {
      boolean trialDue =
          usedCount == retryingCount && nowNanos - lastFailureNanos >= TRIAL_INTERVAL_NANOS;
      return trialDue ? Math.min(1, freeCount) : 0;
    }
    return freeCount;
  }

  /** Returns how many of freeCount slots may go to chunks that are not at risk. */
  int getUnreservedCount(int freeCount, long nowNanos) {
    return Math.clamp(
        window.getSafeLimit(nowNanos) - (usedCount - retryingCount),
        0,
        Math.min(freeCount, throttle.getAllowedCount(nowNanos)));
  }

  /** Returns whether requests and polls may be delayed to form larger batches. */
  boolean isThrottled(long nowNanos) {
    return atRiskCount == 0 && throttle.isActive(nowNanos);
  }

  /** Returns whether no repair can begin until another one ends. */
  boolean isFull(long nowNanos) {
    return countUnusedSlots(nowNanos) == 0;
  }

  private int countUnusedSlots(long nowNanos) {
    int limit = Math.max(getLimit(), throttle.isActive(nowNanos) ? MIN_THROTTLED_LIMIT : 0);
    // Retries mostly wait, so they do not count against the window.
    return Math.clamp(
        freeBytes / maxRepairBytes,
        0,
        Math.max(
            0,
            Math.min(limit - retryingCount, window.getLimit(nowNanos))
                - (usedCount - retryingCount)));
  }

  int getLimit() {
    return concurrency.getLimit();
  }

  /** Returns whether most recent attempts failed because hosts or shards did not answer. */
  boolean isFailing() {
    return failureFraction > 0.5;
  }

  /** Ends the failing state of a worker that has had no repair to try for FAILURE_EXPIRY_NANOS. */
  void expireFailures(long nowNanos) {
    if (usedCount == 0 && nowNanos - lastFailureNanos >= FAILURE_EXPIRY_NANOS) {
      failureFraction = 0;
    }
  }

  void acquireSlot(ActiveRepair repair) {
    repair.startConcurrency = ++usedCount;
    throttle.recordGrant();
    atRiskCount += isAtRisk(repair) ? 1 : 0;
    resizeReservation(repair, maxRepairBytes);
  }

  /** Records that the repair's record was read, and that its transfer needs memoryBytes. */
  void recordStart(ActiveRepair repair, long memoryBytes) {
    resizeReservation(repair, memoryBytes);
    concurrency.recordStart(classifyRepair(repair));
    throttle.recordStart(classifyRepair(repair));
  }

  /** Returns false, and changes nothing, if memoryBytes would exceed the budget. */
  boolean tryResizeReservation(ActiveRepair repair, long memoryBytes) {
    if (memoryBytes > repair.reservedBytes + Math.max(0, freeBytes)) {
      return false;
    }
    resizeReservation(repair, memoryBytes);
    return true;
  }

  /** Records that the repair keeps its slot after a failed attempt. */
  void recordRetry(ActiveRepair repair) {
    if (repair.failedAttemptCount++ == 0) {
      retryingCount++;
    }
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
    atRiskCount -= isAtRisk(repair) ? 1 : 0;
    if (repair.failedAttemptCount > 0) {
      retryingCount--;
    }
    resizeReservation(repair, 0);
  }

  void recordTransfer(ActiveRepair repair, long nowNanos) {
    RepairResult result = repair.transferResult;
    if (result == null
        || (result.commit().getReplacementsCount() == 0
            && result.failedRequestCount() > result.succeededRequestCount())) {
      if (repair.failedAttemptCount == 0) {
        recordFailure(nowNanos);
      } else if (repair.isOverdue(nowNanos)) {
        // Retries do not postpone the next trial, which is of another chunk.
        raiseFailureFraction();
      }
    } else if (result.succeededRequestCount() > 0 || result.commit().getReplacementsCount() > 0) {
      // One successful trial ends the failing state; a few more failures restore it.
      failureFraction = Math.min(0.4, failureFraction * (1 - FAILURE_WEIGHT));
    }
  }

  void recordFailure(long nowNanos) {
    raiseFailureFraction();
    lastFailureNanos = nowNanos;
  }

  /** Enters the failing state, so that the reassigned chunk is granted to another worker. */
  void recordReassignment(long nowNanos) {
    failureFraction = 1;
    lastFailureNanos = nowNanos;
  }

  private void raiseFailureFraction() {
    failureFraction += (1 - failureFraction) * FAILURE_WEIGHT;
  }

  void recordCommit(ActiveRepair repair, long nowNanos) {
    if (repair.failedAttemptCount > 0) {
      // Its duration includes backoffs, which are not congestion.
      return;
    }
    concurrency.recordRepair(
        classifyRepair(repair),
        repair.startConcurrency,
        nowNanos - repair.grantedNanos,
        repair.getQueueDelayNanos(nowNanos));
  }

  private boolean isAtRisk(ActiveRepair repair) {
    return repair.grant.getHealth() < safeHealth;
  }

  private ConcurrencyLimit.RepairKind classifyRepair(ActiveRepair repair) {
    boolean atRisk = isAtRisk(repair);
    if (repair.reservedBytes > SMALL_REPAIR_BYTES) {
      return atRisk ? ConcurrencyLimit.RepairKind.LARGE_AT_RISK : ConcurrencyLimit.RepairKind.LARGE;
    }
    return atRisk ? ConcurrencyLimit.RepairKind.SMALL_AT_RISK : ConcurrencyLimit.RepairKind.SMALL;
  }
}
