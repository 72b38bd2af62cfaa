package io.wimbrel.scheduler;

/**
 * A token bucket for the cluster's repair bytes. A chunk's size is unknown when it is granted, so a
 * grant is charged as the largest repair, and the difference is settled with its outcome.
 */
final class BandwidthBudget {
  private final long maxRepairBytes;
  private long limitBytesPerS;
  private double availableBytes;
  private long updatedNanos;

  BandwidthBudget(long maxRepairBytes, long nowNanos) {
    this.maxRepairBytes = maxRepairBytes;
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
    return (int) Math.max(0, Math.ceil(availableBytes / maxRepairBytes));
  }

  /** Charges one grant, and returns the bytes charged. */
  long chargeGrant() {
    long chargedBytes = limitBytesPerS > 0 ? maxRepairBytes : 0;
    availableBytes -= chargedBytes;
    return chargedBytes;
  }

  void settleGrant(long chargedBytes, long transferredBytes) {
    if (chargedBytes > 0) {
      availableBytes += chargedBytes - transferredBytes;
    }
  }
}
