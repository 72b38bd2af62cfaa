package io.wimbrel.scheduler;

import java.time.Duration;

/** The time during which so many chunks are at risk that no safe one starts. */
final class Emergency {
  /** It ends this long after its last grant, so a stuck repair cannot stop all others. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Chunks at risk that could fill this fraction of the workers' slots are an emergency. */
  private static final double SLOT_FRACTION = 0.25;

  /** With this fraction of the most concurrent repairs left, the links have room to repeat them. */
  private static final double TAIL_FRACTION = 0.1;

  private long endNanos;
  private long peakRepairCount;

  Emergency(long nowNanos) {
    endNanos = nowNanos;
  }

  /** Records that urgentCount chunks are at risk, of which some are queued. */
  void recordQueuedRisk(long urgentCount, long slotCount, long nowNanos) {
    if (urgentCount > SLOT_FRACTION * slotCount) {
      peakRepairCount =
          Math.max(isActive(nowNanos) ? peakRepairCount : 0, Math.min(urgentCount, slotCount));
      endNanos = nowNanos + TIMEOUT_NANOS;
    }
  }

  void recordSafety(long nowNanos) {
    endNanos = nowNanos;
  }

  boolean isActive(long nowNanos) {
    return endNanos - nowNanos > 0;
  }

  boolean isInTail(long urgentCount, long nowNanos) {
    return isActive(nowNanos) && urgentCount <= TAIL_FRACTION * peakRepairCount;
  }
}
