package io.wimbrel.worker;

/**
 * Counts repairs in progress against the {@link ConcurrencyLimit} and the worker's memory. A repair
 * is <em>urgent</em> when its chunk is at risk. Other repairs do not count against the limit of
 * urgent ones, which displace them on every link, and leave part of the memory to them.
 */
final class RepairSlots {
  private static final int URGENT_SHARE_DIVISOR = 4;

  private final ConcurrencyLimit concurrency;

  private final long memoryBytes;
  private final long urgentMemoryBytes;
  private final long maxRepairBytes;
  private long usedBytes;

  private int runningCount;
  private int urgentCount;

  RepairSlots(int memoryMib, long maxRepairBytes, ConcurrencyLimit concurrency) {
    this.concurrency = concurrency;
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
    int limit = concurrency.getLimit(urgent, nowNanos);
    // Other repairs would compete with urgent ones for processors and disks.
    int unusedCount =
        urgent
            ? limit - urgentCount
            : (urgentCount > 0 ? limit / URGENT_SHARE_DIVISOR + urgentCount : limit) - runningCount;
    return Math.clamp(freeBytes / maxRepairBytes, 0, Math.max(0, unusedCount));
  }

  /** Returns whether the memory has no room for a further repair of the running kind. */
  boolean isMemoryFull() {
    return memoryBytes - usedBytes - (urgentCount > 0 ? 0 : urgentMemoryBytes) < maxRepairBytes;
  }

  int getRunningCount() {
    return runningCount;
  }

  int getUrgentCount() {
    return urgentCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  void acquireSlot(ActiveRepair repair) {
    runningCount++;
    urgentCount += repair.urgent ? 1 : 0;
    resizeReservation(repair, maxRepairBytes);
  }

  void resizeReservation(ActiveRepair repair, long byteCount) {
    long reservedBytes = Math.min(byteCount, maxRepairBytes);
    usedBytes += reservedBytes - repair.reservedBytes;
    repair.reservedBytes = reservedBytes;
  }

  void releaseSlot(ActiveRepair repair) {
    runningCount--;
    urgentCount -= repair.urgent ? 1 : 0;
    resizeReservation(repair, 0);
  }
}
