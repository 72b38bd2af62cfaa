package io.wimbrel.worker;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Counts repairs in progress against the {@link RepairBudget}, the {@link ReadBudget} and the
 * worker's memory. A repair is <em>urgent</em> when its chunk is at risk. Other repairs do not
 * count against the budget of urgent ones, which displace them on every link, and leave part of the
 * memory to them.
 */
final class RepairSlots {
  private static final int URGENT_SHARE_DIVISOR = 4;

  /**
   * An older repair does not count among those that may run without earned reads. Otherwise a few
   * transfers that one host delays for minutes would stop a new worker.
   */
  private static final long MAX_RECENT_AGE_NANOS = Duration.ofSeconds(20).toNanos();

  /** The recent repairs that run or await a claim, oldest first. */
  private final SequencedSet<ActiveRepair> recentRepairs = new LinkedHashSet<>();

  private final RepairBudget budget;
  private final ReadBudget reads;
  private final long memoryBytes;
  private final long urgentMemoryBytes;
  private final long maxRepairBytes;
  private long usedBytes;

  /** These two counts omit the repairs that are not running, which mostly wait. */
  private int runningCount;

  private int urgentCount;
  private int recentUrgentCount;

  RepairSlots(int memoryMib, long maxRepairBytes, RepairBudget budget, ReadBudget reads) {
    this.reads = reads;
    this.budget = budget;
    this.maxRepairBytes = Math.max(1, maxRepairBytes);
    memoryBytes = (long) memoryMib << 20;
    if (maxRepairBytes > memoryBytes) {
      throw new IllegalArgumentException(
          "worker_memory_mib must be at least %d to repair one full chunk, but was %d"
              .formatted(Math.ceilDiv(maxRepairBytes, 1 << 20), memoryMib));
    }
    urgentMemoryBytes = Math.min(memoryBytes / URGENT_SHARE_DIVISOR, memoryBytes - maxRepairBytes);
  }

  /**
   * Returns how many repairs can begin at once. A chunk's length is unknown until its repair
   * begins, so each slot has room for a full chunk.
   */
  int getFreeCount(boolean urgent, long nowNanos) {
    long freeBytes = memoryBytes - usedBytes - (urgent ? 0 : urgentMemoryBytes);
    int limit = budget.getLimit(urgent, nowNanos);
    // Other repairs would compete with urgent ones for processors and disks.
    int unusedCount =
        urgent
            ? limit - urgentCount
            : (urgentCount > 0 ? limit / URGENT_SHARE_DIVISOR + urgentCount : limit) - runningCount;
    while (!recentRepairs.isEmpty()
        && nowNanos - recentRepairs.getFirst().grantedNanos >= MAX_RECENT_AGE_NANOS) {
      removeRecentRepair(recentRepairs.getFirst());
    }
    int coveredCount = reads.getFreeCount(urgent ? recentUrgentCount : recentRepairs.size());
    return Math.clamp(freeBytes / maxRepairBytes, 0, Math.clamp(unusedCount, 0, coveredCount));
  }

  int getRunningCount() {
    return runningCount;
  }

  boolean hasUrgentRepairs() {
    return urgentCount > 0;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  void acquireSlot(ActiveRepair repair) {
    recentRepairs.add(repair);
    recentUrgentCount += repair.urgent ? 1 : 0;
    setRunning(repair, true);
    resizeReservation(repair, maxRepairBytes);
  }

  /** Returns false, and changes nothing, if byteCount would exceed the worker's memory. */
  boolean tryResizeReservation(ActiveRepair repair, long byteCount) {
    if (Math.min(byteCount, maxRepairBytes)
        > repair.reservedBytes + Math.max(0, memoryBytes - usedBytes)) {
      return false;
    }
    resizeReservation(repair, byteCount);
    return true;
  }

  void resizeReservation(ActiveRepair repair, long byteCount) {
    long reservedBytes = Math.min(byteCount, maxRepairBytes);
    usedBytes += reservedBytes - repair.reservedBytes;
    repair.reservedBytes = reservedBytes;
  }

  /** Records that the repair keeps its memory after a failed attempt. */
  void recordRetry(ActiveRepair repair) {
    removeRecentRepair(repair);
    setRunning(repair, false);
    repair.failedAttemptCount++;
  }

  void releaseSlot(ActiveRepair repair) {
    removeRecentRepair(repair);
    setRunning(repair, false);
    resizeReservation(repair, 0);
  }

  private void removeRecentRepair(ActiveRepair repair) {
    if (recentRepairs.remove(repair) && repair.urgent) {
      recentUrgentCount--;
    }
  }

  void setRunning(ActiveRepair repair, boolean running) {
    if (repair.running != running) {
      repair.running = running;
      int change = running ? 1 : -1;
      runningCount += change;
      urgentCount += repair.urgent ? change : 0;
    }
  }
}
