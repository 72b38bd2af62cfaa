package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.MovingAverage;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.Frame;
import java.util.concurrent.atomic.AtomicLong;

/** What this process has measured in one direction of one host's link. */
public final class LinkObservations {
  private static final double HOST_SAMPLE_WEIGHT = 0.25;
  private static final double FLEET_SAMPLE_WEIGHT = 0.02;

  /** A mean then grows without bound only if one in this many samples keeps exceeding it. */
  private static final double MAX_FLEET_SAMPLE_FACTOR = 8;

  /** More urgent requests that arrive later make any report wrong by a factor up to this one. */
  private static final double TOLERATED_ERROR_FACTOR = 2;

  /** Bounds a sample, so that a few correct reports outweigh one that was far too low. */
  private static final double MAX_ERROR_STEP = 8;

  /** The means over all hosts, for one direction. */
  static final class Fleet {
    private final DurationEstimate.FleetMean inline = new DurationEstimate.FleetMean(false);
    private final DurationEstimate.FleetMean sliced = new DurationEstimate.FleetMean(true);
    private final ReportError error = new ReportError(FLEET_SAMPLE_WEIGHT);

    private volatile double reportedNanos;

    long getReportedNanos() {
      return (long) reportedNanos;
    }

    long getUnqueuedNanos(int byteCount) {
      return sliced.getUnqueuedNanos(byteCount);
    }

    long getTypicalNanos(int byteCount) {
      return (Frame.isSliced(byteCount) ? sliced : inline).getTypicalNanos(byteCount);
    }
  }

  private final Fleet fleet;
  private final DurationEstimate inline;
  private final DurationEstimate sliced;
  private final ReportError error = new ReportError(HOST_SAMPLE_WEIGHT);
  private final AtomicLong requestedBytes = new AtomicLong();
  private volatile long reportedBytesPerSecond;

  LinkObservations(Fleet fleet) {
    this.fleet = fleet;
    inline = new DurationEstimate(fleet.inline);
    sliced = new DurationEstimate(fleet.sliced);
  }

  /** Returns a mean over all hosts with one more sample, of which one host has bounded control. */
  static double addFleetSample(double mean, double sample) {
    return mean == 0
        ? sample
        : MovingAverage.addSample(
            mean, Math.min(sample, MAX_FLEET_SAMPLE_FACTOR * mean), FLEET_SAMPLE_WEIGHT);
  }

  public DurationEstimate getEstimate(int byteCount) {
    return Frame.isSliced(byteCount) ? sliced : inline;
  }

  /** Returns the bytes of all requests so far. A load report omits those that follow its query. */
  public long getRequestedBytes() {
    return requestedBytes.get();
  }

  public void addRequestedBytes(int byteCount) {
    requestedBytes.addAndGet(byteCount);
  }

  /** Returns the last rate that the host knew, or 0. */
  long getReportedBytesPerSecond() {
    return reportedBytesPerSecond;
  }

  public void recordLoad(LinkLoad load) {
    if (load.bytesPerSecond() > 0) {
      reportedBytesPerSecond = load.bytesPerSecond();
    }
  }

  /** Records the duration on an idle link that the host's report implies for a whole piece. */
  public void recordReportedNanos(long idleNanos) {
    double mean = addFleetSample(fleet.reportedNanos, (double) idleNanos);
    fleet.reportedNanos = mean;
  }

  /** Returns the error of all hosts' reports, which this process's own link or CPU may cause. */
  public double getFleetErrorFactor(TrafficClass trafficClass, long nowNanos) {
    return fleet.error.getFactor(trafficClass, nowNanos);
  }

  /** Returns the factor, at least 1, by which this host's reports are worse than the others'. */
  public double getPenaltyFactor(TrafficClass trafficClass, long nowNanos) {
    double toleratedFactor = TOLERATED_ERROR_FACTOR * getFleetErrorFactor(trafficClass, nowNanos);
    double factor = error.getFactor(trafficClass, nowNanos);
    return factor > toleratedFactor ? TOLERATED_ERROR_FACTOR * factor / toleratedFactor : 1;
  }

  /**
   * Records that a request took factor times as long as the host's report predicted. Only an
   * overdue request counts against its host, because transfers that begin together make honest
   * reports wrong.
   */
  public void recordReportError(
      TrafficClass trafficClass, double factor, boolean overdue, long nowNanos) {
    double maxHostFactor = overdue ? MAX_ERROR_STEP * error.getFactor(trafficClass, nowNanos) : 1;
    error.addSample(trafficClass, Math.min(factor, maxHostFactor), nowNanos);
    // The bound keeps one host from raising the tolerance for all.
    double maxFactor = TOLERATED_ERROR_FACTOR * getFleetErrorFactor(trafficClass, nowNanos);
    fleet.error.addSample(trafficClass, Math.min(factor, maxFactor), nowNanos);
  }
}
