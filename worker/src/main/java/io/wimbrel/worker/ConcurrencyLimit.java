package io.wimbrel.worker;

import io.wimbrel.protocol.link.DecayingSum;
import io.wimbrel.protocol.link.MovingAverage;
import java.time.Duration;

/**
 * The admission rule: how many repairs a worker may have in progress. By Little's law, a limit of a
 * few times the repairs that finish in one unloaded repair duration keeps the bottleneck busy, and
 * lets a repair wait for only a few such durations. Until repairs finish, the limit is the worker's
 * share of about a second of work for every host. For chunks at risk that share grows at the rate
 * that the hosts report, so the links fill before any repair finishes, and stay full beside repairs
 * that wait for a slow host.
 */
final class ConcurrencyLimit {
  private static final int MIN_REPAIR_COUNT = 4;
  private static final int MAX_REPAIR_COUNT = 8000;

  /**
   * The depth of the hosts' queues.
   *
   * @param maxRepairsPerHost the initial repairs per host, unless their downloads exceed hostQueue
   * @param durationFactor multiplies the repairs that finish in one unloaded repair duration
   */
  private record Depth(double maxRepairsPerHost, Duration hostQueue, int durationFactor) {}

  /**
   * A repair waits for its slowest source, so a link stays busy only with several in its queue.
   * Repairs that begin together cannot see each other's load, so a deeper initial queue overloads
   * the slow hosts.
   */
  private static final Depth URGENT_DEPTH = new Depth(3, Duration.ofMillis(1500), 3);

  /** Less for other repairs, which compete with clients and with the next outage. */
  private static final Depth OTHER_DEPTH = new Depth(0.5, Duration.ofSeconds(1), 2);

  /** The paced limit ends at this much work for every host. */
  private static final long MAX_HOST_QUEUE_NANOS = Duration.ofSeconds(10).toNanos();

  /** About one request per host, however slow the hosts are. */
  private static final double MIN_REPAIRS_PER_HOST = 0.1;

  /** Covers the batches of grants, requests and commits. */
  private static final double MIN_DURATION_NANOS = Duration.ofMillis(500).toNanos();

  private static final double MAX_HEADROOM = 16;
  private static final double SAMPLE_WEIGHT = 0.1;

  /** A host's rate until the first survey or repair has ended: 0.4 MB/s. */
  private static final long ASSUMED_NANOS_PER_BYTE = 2500;

  private final long assumedDownloadNanos;

  /** Its rate is the number of repairs that idle links would need for the recent throughput. */
  private final DecayingSum finishedServiceNanos;

  private double meanChunkBytes;
  private double meanDurationNanos;
  private double hostShare;
  private double pacedLimit;
  private long pacedNanos;
  private long reportedDownloadNanos;

  ConcurrencyLimit(long fullChunkBytes, long nowNanos) {
    assumedDownloadNanos = ASSUMED_NANOS_PER_BYTE * fullChunkBytes;
    pacedNanos = nowNanos;
    finishedServiceNanos = new DecayingSum(MIN_DURATION_NANOS, nowNanos);
  }

  /** Sets the live hosts per worker, and the link time of one repair's download; 0 if unknown. */
  void setHostShare(double hostCount, long downloadNanos) {
    reportedDownloadNanos = downloadNanos;
    hostShare = hostCount;
  }

  /** Raises the limit of chunks at risk, as far as urgentCount running repairs use it. */
  void advanceTime(int urgentCount, long nowNanos) {
    double repairsPerNano = hostShare / getDownloadNanos();
    double initialCount = countInitialRepairs(URGENT_DEPTH);
    double maxCount =
        Math.min(
            repairsPerNano * MAX_HOST_QUEUE_NANOS, hostShare * URGENT_DEPTH.maxRepairsPerHost());
    double raisedCount =
        Math.max(pacedLimit, initialCount) + repairsPerNano * (nowNanos - pacedNanos);
    pacedLimit = Math.min(raisedCount, Math.min(maxCount, urgentCount + initialCount));
    pacedNanos = nowNanos;
  }

  int getLimit(boolean urgent, long nowNanos) {
    Depth depth = urgent ? URGENT_DEPTH : OTHER_DEPTH;
    double repairCount =
        countInitialRepairs(depth)
            + depth.durationFactor() * finishedServiceNanos.getRatePerNano(nowNanos);
    return Math.clamp(
        (long) Math.ceil(urgent ? Math.max(repairCount, pacedLimit) : repairCount),
        MIN_REPAIR_COUNT,
        MAX_REPAIR_COUNT);
  }

  /** Returns 0 until a repair has finished. */
  long getMeanDurationNanos() {
    return (long) meanDurationNanos;
  }

  private double countInitialRepairs(Depth depth) {
    return hostShare
        * Math.clamp(
            (double) depth.hostQueue().toNanos() / getDownloadNanos(),
            MIN_REPAIRS_PER_HOST,
            depth.maxRepairsPerHost());
  }

  private long getDownloadNanos() {
    return reportedDownloadNanos == 0 && meanDurationNanos == 0
        ? assumedDownloadNanos
        : Math.max(1, reportedDownloadNanos);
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
