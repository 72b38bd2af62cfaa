package io.wimbrel.worker;

import java.time.Duration;
/**
 * Limits the bytes of concurrent repairs to what the worker's machine is known to move in about two
 * seconds. {@link ConcurrencyLimit} reacts only to finished repairs, which is too late for the first
 * ones of an outage: they are the most urgent, and would share the CPU with all that fit in memory.
 */
final class TransferWindow {
  private static final long INITIAL_BYTES = 96 << 20;
  private static final int MIN_REPAIR_COUNT = 4;
  private static final double DECAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double SATURATED_LOAD = 0.85;
  private static final double SIZE_WEIGHT = 0.25;

  private double meanRepairBytes;
  private long activeBytes;

  /** The least activeBytes since the last load sample. */
  private long sustainedBytes;

  /** Lets the window grow while slow hosts, and not this machine, limit the throughput. */
  private long unsaturatedBytes;

  /** An exponentially decaying sum of the finished transfers' bytes, as of finishedNanos. */
  private double finishedBytes;

  private long finishedNanos;

  TransferWindow(long maxRepairBytes, long nowNanos) {
    meanRepairBytes = maxRepairBytes / 2.0;
    finishedNanos = nowNanos;
  }

  /** Returns the number of repairs of the recent mean size that may run at once. */
  int getLimit(long nowNanos) {
    double windowBytes = INITIAL_BYTES + unsaturatedBytes + getFinishedBytes(nowNanos);
    return Math.max(MIN_REPAIR_COUNT, (int) (windowBytes / Math.max(1, meanRepairBytes)));
  }

  /** Returns the memory reserved by running transfers. */
  long getActiveBytes() {
    return activeBytes;
  }

  void recordStart(long byteCount) {
    activeBytes += byteCount;
    meanRepairBytes += SIZE_WEIGHT * (byteCount - meanRepairBytes);
  }

  void recordEnd(long byteCount, boolean succeeded, long nowNanos) {
    activeBytes -= byteCount;
    sustainedBytes = Math.min(sustainedBytes, activeBytes);
    if (succeeded) {
      finishedBytes = getFinishedBytes(nowNanos) + byteCount;
      finishedNanos = nowNanos;
    }
  }

  /** Records the busy fraction of the machine's CPU time since the previous call. */
  void recordLoad(double machineLoad) {
    unsaturatedBytes = machineLoad < SATURATED_LOAD ? 3 * sustainedBytes : 0;
    sustainedBytes = activeBytes;
  }

  private double getFinishedBytes(long nowNanos) {
    return finishedBytes * Math.exp((finishedNanos - nowNanos) / DECAY_NANOS);
  }
}
