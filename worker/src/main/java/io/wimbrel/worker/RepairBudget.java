package io.wimbrel.worker;

import io.wimbrel.protocol.link.DecayingSum;
import io.wimbrel.protocol.link.MovingAverage;
import java.time.Duration;

/**
 * The admission rule: how many repairs a worker may have in progress. By Little's law, a budget of
 * several times the bytes that finish in one unloaded repair duration keeps the bottleneck busy,
 * and lets a repair wait for only a few such durations. Until repairs finish, the budget is the
 * worker's share of a few downloads per host.
 */
final class RepairBudget {
  private static final int MIN_REPAIR_COUNT = 4;
  private static final int MAX_REPAIR_COUNT = 8000;

  /**
   * The depth of the queues.
   *
   * @param maxDownloadsPerHost the initial downloads per host, unless they exceed hostQueue
   */
  private record Depth(int maxDownloadsPerHost, Duration hostQueue, int durationFactor) {}

  /** A repair waits for its slowest source, so a link stays busy only with several in its queue. */
  private static final Depth URGENT_DEPTH = new Depth(24, Duration.ofSeconds(5), 2);

  /** Less for other repairs, because a fault wastes the metadata read of each one in progress. */
  private static final Depth OTHER_DEPTH = new Depth(2, Duration.ofSeconds(1), 2);

  /** Covers the batches of grants, requests and commits. */
  private static final double MIN_DURATION_NANOS = Duration.ofMillis(500).toNanos();

  private static final double SAMPLE_WEIGHT = 0.1;

  private final DecayingSum finishedBytes;
  private double meanRepairBytes;
  private double meanServiceNanos;
  private double meanDurationNanos;
  private double hostShare;
  private long pieceNanos;

  RepairBudget(long nowNanos) {
    finishedBytes = new DecayingSum(MIN_DURATION_NANOS, nowNanos);
  }

  /**
   * Sets the number of repairs per worker at which each host serves one download, and how long that
   * takes; 0 if unknown.
   */
  void setHostShare(double repairCount, long pieceTransferNanos) {
    pieceNanos = pieceTransferNanos;
    hostShare = repairCount;
  }

  /** Returns the budget, in repairs of the recent mean size. */
  int getLimit(boolean urgent, long nowNanos) {
    double finishedCount =
        finishedBytes.getRatePerNano(nowNanos)
            * Math.max(MIN_DURATION_NANOS, meanServiceNanos)
            / Math.max(1, meanRepairBytes);
    Depth depth = urgent ? URGENT_DEPTH : OTHER_DEPTH;
    double downloadsPerHost =
        Math.clamp(
            (double) depth.hostQueue().toNanos() / Math.max(1, pieceNanos),
            1,
            depth.maxDownloadsPerHost());
    double repairCount = downloadsPerHost * hostShare + depth.durationFactor() * finishedCount;
    return Math.clamp((long) Math.ceil(repairCount), MIN_REPAIR_COUNT, MAX_REPAIR_COUNT);
  }

  void recordStart(long byteCount) {
    meanRepairBytes = MovingAverage.addSample(meanRepairBytes, byteCount, SAMPLE_WEIGHT);
  }

  /** Records a repair that took durationNanos, and would have taken serviceNanos on idle links. */
  void recordSuccess(long byteCount, long durationNanos, long serviceNanos, long nowNanos) {
    finishedBytes.addValue((double) byteCount, nowNanos);
    meanServiceNanos = MovingAverage.addSample(meanServiceNanos, serviceNanos, SAMPLE_WEIGHT);
    meanDurationNanos = MovingAverage.addSample(meanDurationNanos, durationNanos, SAMPLE_WEIGHT);
    // Repairs that begin together end together, so a shorter average would inflate the rate.
    finishedBytes.setTimeConstant(Math.max(MIN_DURATION_NANOS, meanDurationNanos));
  }
}
