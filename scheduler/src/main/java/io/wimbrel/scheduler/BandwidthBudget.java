package io.wimbrel.scheduler;

/**
 * A token bucket for the cluster's repair bytes. A chunk's size is unknown when it is granted, so a
 * grant is charged the recent mean, and the difference is settled with its outcome.
 */
final class BandwidthBudget {
  private static final double MEAN_WEIGHT = 0.05;

  private long limitBytesPerS;
  private double availableBytes;
  private double meanRepairBytes;
  private long updatedNanos;

  BandwidthBudget(long nowNanos) {
    updatedNanos = nowNanos;
  }

  /** Sets the limit; 0 is unlimited. */
  void setLimit(long newLimitBytesPerS) {
    if (newLimitBytesPerS != limitBytesPerS) {
      limitBytesPerS = newLimitBytesPerS;
      availableBytes = 0;
    }
  }

  /** Returns how many grants the budget allows now. At most one second of it accumulates. */
  int getAllowedGrantCount(long nowNanos) {
    availableBytes =
        Math.min(
            (double) limitBytesPerS,
            availableBytes + (nowNanos - updatedNanos) / 1e9 * limitBytesPerS);
    updatedNanos = nowNanos;
    if (limitBytesPerS <= 0) {
      return Integer.MAX_VALUE;
    }
    return (int) Math.max(0, Math.ceil(availableBytes / getEstimatedBytes()));
  }

  /** Charges one grant, and returns the bytes charged. */
  long chargeGrant() {
    long chargedBytes = getEstimatedBytes();
    availableBytes -= chargedBytes;
    return chargedBytes;
  }

  void settleGrant(long chargedBytes, long transferredBytes) {
    if (chargedBytes > 0) {
      availableBytes += chargedBytes - transferredBytes;
    }
    if (transferredBytes > 0) {
      meanRepairBytes +=
          (transferredBytes - meanRepairBytes) * (meanRepairBytes == 0 ? 1 : MEAN_WEIGHT);
    }
  }

  private long getEstimatedBytes() {
    return meanRepairBytes == 0 || limitBytesPerS <= 0
        ? limitBytesPerS
        : (long) Math.ceil(meanRepairBytes);
  }
}
