package io.wimbrel.transfer.piece;

import io.wimbrel.codec.FrameSets;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.SourceCosts;
import io.wimbrel.protocol.link.DiskLoad;
import io.wimbrel.protocol.link.TrafficClass;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The costs of one choice of a plan. Frames that have arrived or are expected cost nothing, so a
 * new plan reuses them. A read minimizes its own duration. A repair minimizes its {@link
 * RepairCosts}.
 */
final class DownloadCosts implements SourceCosts {
  /** The cost to a read of each byte, which keeps short ranges from being decoded needlessly. */
  static final long BYTE_COST_NANOS = 16;

  /** A direct read may take this much longer than the fastest degraded read. */
  private static final long DIRECT_READ_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Makes a host that has not answered a survey the last choice. */
  private static final double UNANSWERED_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Spreads load among equal hosts. */
  private static final int JITTER_NANOS = 1024;

  /**
   * The repairs of an outage begin together and do not see each other's requests. So a shorter
   * backlog does not show that a link has room; see journal/first-wave.md.
   */
  private static final long MIN_URGENT_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Predicts a request for byteCount bytes of a piece. */
  interface Predictor {
    HostSurvey.Prediction predictRequest(int pieceIndex, int byteCount);
  }

  /**
   * Sets of pieces.
   *
   * @param reliableMask those that may be requested
   * @param computingMask those of them whose hosts compute contributions
   * @param unansweredMask those whose hosts have not answered the survey
   * @param directMask those that hold the range of a read; 0 for a repair
   */
  record Sources(
      long reliableMask,
      long computingMask,
      boolean surveyed,
      long unansweredMask,
      long directMask) {}

  private final PieceLayout layout;
  private final FrameSets expectedFrames;
  private final Sources sources;
  private final Predictor predictor;
  private final long minBacklogNanos;
  private final RandomGenerator random;

  DownloadCosts(
      PieceLayout layout,
      FrameSets expectedFrames,
      Sources sources,
      Predictor predictor,
      TrafficClass trafficClass,
      RandomGenerator random) {
    this.layout = layout;
    this.expectedFrames = expectedFrames;
    this.sources = sources;
    this.predictor = predictor;
    minBacklogNanos = trafficClass == TrafficClass.URGENT_REPAIR ? MIN_URGENT_BACKLOG_NANOS : 0;
    this.random = random;
  }

  @Override
  public double getSourceCost(int pieceIndex, BitSet frames) {
    BitSet missingFrames = expectedFrames.getMissingFrames(pieceIndex, frames);
    if (missingFrames.isEmpty()) {
      return 0;
    }
    boolean computed = layout.getComputedMask(missingFrames) != 0;
    if (!PieceMasks.containsIndex(
        computed ? sources.computingMask() : sources.reliableMask(), pieceIndex)) {
      return Double.POSITIVE_INFINITY;
    }
    int byteCount = layout.countBytes(missingFrames);
    HostSurvey.Prediction prediction = predictor.predictRequest(pieceIndex, byteCount);
    double nanos = 1 + random.nextInt(JITTER_NANOS);
    if (PieceMasks.containsIndex(sources.unansweredMask(), pieceIndex)) {
      nanos += UNANSWERED_NANOS;
    }
    if (sources.directMask() == 0 && !sources.surveyed()) {
      // Measured durations mix the link's time with round trips, queues and noise.
      return byteCount * (nanos + prediction.nanos());
    }
    if (sources.directMask() == 0) {
      // A host reads its whole piece to compute contributions.
      int diskBytes = computed ? layout.getSealedBytes() : byteCount;
      DiskLoad disk = prediction.disk();
      return RepairCosts.computeSourceCost(
              (double) prediction.linkNanos(),
              byteCount,
              nanos + Math.max(minBacklogNanos, prediction.backlogNanos()))
          + RepairCosts.computeSourceCost(
              disk.computeReadNanos(diskBytes),
              DiskLoad.SEEK_BYTES + diskBytes,
              (double) disk.backlogNanos());
    }
    if (!PieceMasks.containsIndex(sources.directMask(), pieceIndex)) {
      return nanos + prediction.nanos();
    }
    return nanos
        + Math.max(0, prediction.nanos() - DIRECT_READ_ALLOWANCE_NANOS) / getDirectReadFactor();
  }

  /** A read decodes only if all its sources together beat the direct read's discounted time. */
  @Override
  public double getPlanCost(double costSum, double maxCost, long byteCount, boolean decodes) {
    if (sources.directMask() == 0) {
      return costSum;
    }
    double nanos =
        decodes ? maxCost * getDirectReadFactor() + DIRECT_READ_ALLOWANCE_NANOS : maxCost;
    return nanos + (double) BYTE_COST_NANOS * byteCount;
  }

  /**
   * A piece of the range needs no decoding, and a prediction without a survey may be off by half.
   */
  private double getDirectReadFactor() {
    return sources.surveyed() ? 1 : 2;
  }
}
