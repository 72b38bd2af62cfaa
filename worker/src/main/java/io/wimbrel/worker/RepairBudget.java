package io.wimbrel.worker;

import io.wimbrel.protocol.link.DecayingSum;
import io.wimbrel.protocol.link.MovingAverage;
import java.time.Duration;

/**
 * The admission rule: how many repairs a worker may have in progress. By Little's law, a budget of
 * twice the repairs that finish in one unloaded repair duration keeps the bottleneck busy, and lets
 * a repair wait for only a few such durations. Until repairs finish, the budget is the worker's
 * share of a few downloads per host.
 */
final class RepairBudget {
  private static final int MIN_REPAIR_COUNT = 4;
  private static final int MAX_REPAIR_COUNT = 8000;
  private static final int DURATION_FACTOR = 2;

  /**
   * The depth of the queues.
   *
   * @param maxDownloadsPerHost the initial downloads per host, unless they exceed hostQueue
   */
  private record Depth(int maxDownloadsPerHost, Duration hostQueue) {}

  /** A repair waits for its slowest source, so a link stays busy only with several in its queue. */
  private static final Depth URGENT_DEPTH = new Depth(24, Duration.ofSeconds(5));

  /** Less for other repairs, because a fault wastes the metadata read of each one in progress. */
  private static final Depth OTHER_DEPTH = new Depth(2, Duration.ofSeconds(1));

  /** Covers the batches of grants, requests and commits. */
  private static final double MIN_DURATION_NANOS = Duration.ofMillis(500).toNanos();

  private static final double MAX_HEADROOM = 16;
  private static final double SAMPLE_WEIGHT = 0.1;

  /** A host's rate until the first survey or repair has ended: 1 MB/s. */
  private static final long ASSUMED_NANOS_PER_BYTE = 1000;

  private final long assumedPieceNanos;

  /** Its rate is the number of repairs that idle links would need for the recent throughput. */
  private final DecayingSum finishedServiceNanos;

  private double meanChunkBytes;
  private double meanDurationNanos;
  private double hostShare;
  private long pieceNanos;

  RepairBudget(int fullPieceBytes, long nowNanos) {
    assumedPieceNanos = ASSUMED_NANOS_PER_BYTE * fullPieceBytes;
    finishedServiceNanos = new DecayingSum(MIN_DURATION_NANOS, nowNanos);
  }

  /**
   * Sets the number of repairs per worker at which each host serves one download, and how long that
   * takes; 0 if unknown.
   */
  void setHostShare(double repairCount, long pieceTransferNanos) {
    pieceNanos = pieceTransferNanos;
    hostShare = repairCount;
  }

  int getLimit(boolean urgent, long nowNanos) {
    Depth depth = urgent ? URGENT_DEPTH : OTHER_DEPTH;
    long downloadNanos =
        urgent && pieceNanos == 0 && meanDurationNanos == 0 ? assumedPieceNanos : pieceNanos;
    double downloadsPerHost =
        Math.clamp(
            (double) depth.hostQueue().toNanos() / Math.max(1, downloadNanos),
            1,
            depth.maxDownloadsPerHost());
    double repairCount =
        downloadsPerHost * hostShare
            + DURATION_FACTOR * finishedServiceNanos.getRatePerNano(nowNanos);
    return Math.clamp((long) Math.ceil(repairCount), MIN_REPAIR_COUNT, MAX_REPAIR_COUNT);
  }

  /** Records a repair that took durationNanos, and would have taken serviceNanos on idle links. */
  void recordSuccess(int chunkBytes, long durationNanos, long serviceNanos, long nowNanos) {
    // A repair that took a fraction of the minimum duration shows room for several of its size.
    double relativeSize = Math.min(1, chunkBytes / Math.max(1, meanChunkBytes));
    double headroom =
        Math.clamp(relativeSize * MIN_DURATION_NANOS / Math.max(1, durationNanos), 1, MAX_HEADROOM);
    finishedServiceNanos.addValue(
        headroom * Math.max(MIN_DURATION_NANOS, (double) serviceNanos), nowNanos);
    // A few small repairs must not shorten the average of the large ones that fill the links.
    double weight =
        SAMPLE_WEIGHT * Math.clamp(durationNanos / Math.max(1, meanDurationNanos), relativeSize, 1);
    meanChunkBytes = MovingAverage.addSample(meanChunkBytes, chunkBytes, weight);
    meanDurationNanos = MovingAverage.addSample(meanDurationNanos, durationNanos, weight);
    // Repairs that begin together end together, so a shorter average would inflate the rate.
    finishedServiceNanos.setTimeConstant(Math.max(MIN_DURATION_NANOS, meanDurationNanos));
  }
}
