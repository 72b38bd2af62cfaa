package io.wimbrel.worker;

import java.time.Duration;

/**
 * Limits the bytes of concurrent repairs to what the worker's machine is known to move in about two
 * seconds. {@link ConcurrencyLimit} reacts only to finished repairs, which is too late for the
 * first ones of an outage: they are the most urgent, and would share the CPU with all that fit in
 * memory. Nor do all workers together start more than the hosts can serve, because a fault wastes
 * the metadata read of every repair in progress (journal/repair-retries.md).
 */
final class TransferWindow {
  private static final long INITIAL_BYTES = 96 << 20;
  private static final int MIN_REPAIR_COUNT = 4;
  private static final int REQUESTS_PER_HOST = 2;
  private static final int INITIAL_SAFE_COUNT = 16;
  private static final double DECAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double SATURATED_LOAD = 0.85;
  private static final double MAX_SUCCESS_WEIGHT = 16;
  private static final double SIZE_WEIGHT = 0.25;

  private double meanRepairBytes;
  private double hostShare;
  private long activeBytes;

  /** The least activeBytes since the last load sample. */
  private long sustainedBytes;

  /** The least activeBytes between the last two load samples. */
  private long sampledBytes;

  private boolean cpuSaturated;

  /** A transfer has run since the last load sample. */
  private boolean busy;

  /** Doubles with each load sample while busy, and falls by an eighth while idle. */
  private int safeCount = INITIAL_SAFE_COUNT;

  /** An exponentially decaying sum of the finished transfers' bytes, as of finishedNanos. */
  private double finishedBytes;

  private long finishedNanos;

  TransferWindow(long maxRepairBytes, long nowNanos) {
    meanRepairBytes = maxRepairBytes / 2.0;
    finishedNanos = nowNanos;
  }

  /** Returns the number of repairs of the recent mean size that may run at once. */
  int getLimit(long nowNanos) {
    // With idle CPU time, hosts limit the throughput, and more repairs use more hosts.
    long growthBytes = cpuSaturated ? 0 : 3 * sampledBytes;
    // Once every host is in use, more repairs only wait, unless the measured rate covers them.
    double servableBytes =
        REQUESTS_PER_HOST * hostShare * meanRepairBytes + 3 * getFinishedBytes(nowNanos);
    return Math.max(
        MIN_REPAIR_COUNT,
        countRepairs(Math.min(INITIAL_BYTES + growthBytes, servableBytes), nowNanos));
  }

  /** Sets the number of repairs per worker at which each host serves one download. */
  void setHostShare(double repairCount) {
    hostShare = repairCount;
  }

  /**
   * As {@link #getLimit}, for chunks that are not at risk. Small repairs cost CPU time per request,
   * most while their code is not yet compiled, so their window starts with a count. It grows at any
   * load, because they cost less in larger batches.
   */
  int getSafeLimit(long nowNanos) {
    return meanRepairBytes > RepairSlots.SMALL_REPAIR_BYTES
        ? getLimit(nowNanos)
        : countRepairs(safeCount * meanRepairBytes, nowNanos);
  }

  private int countRepairs(double baseBytes, long nowNanos) {
    return (int) ((baseBytes + getFinishedBytes(nowNanos)) / meanRepairBytes);
  }

  /** Returns the memory reserved by running transfers. */
  long getActiveBytes() {
    return activeBytes;
  }

  void recordStart(long byteCount) {
    busy = true;
    activeBytes += byteCount;
    meanRepairBytes += SIZE_WEIGHT * (Math.max(1, byteCount) - meanRepairBytes);
  }

  void recordEnd(long byteCount) {
    activeBytes -= byteCount;
    sustainedBytes = Math.min(sustainedBytes, activeBytes);
  }

  /**
   * A transfer that took a fraction of a second counts several times, which shortens the ramp-up.
   */
  void recordSuccess(long byteCount, long durationNanos, long nowNanos) {
    double weight = Math.clamp(DECAY_NANOS / 2 / Math.max(1, durationNanos), 1, MAX_SUCCESS_WEIGHT);
    finishedBytes = getFinishedBytes(nowNanos) + weight * byteCount;
    finishedNanos = nowNanos;
  }

  /** Records the busy fraction of the machine's CPU time since the previous call. */
  void recordLoad(double machineLoad) {
    cpuSaturated = machineLoad >= SATURATED_LOAD;
    sampledBytes = sustainedBytes;
    sustainedBytes = activeBytes;
    safeCount =
        Math.clamp(
            busy ? 2L * safeCount : safeCount - safeCount / 8,
            INITIAL_SAFE_COUNT,
            ConcurrencyLimit.MAXIMUM);
    busy = activeBytes > 0;
  }

  private double getFinishedBytes(long nowNanos) {
    return finishedBytes * Math.exp((finishedNanos - nowNanos) / DECAY_NANOS);
  }
}
