package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.link.MovingAverage;
import java.util.concurrent.TimeUnit;

/**
 * Predicts the duration of requests to one host from this process's own earlier ones, as time per
 * unit of cost multiplied by the cost in flight. Predictions take no lock.
 */
public final class DurationEstimate {
  private static final double SAMPLE_WEIGHT = 0.25;

  /** An estimate of this age weighs as much as the fleet mean, so a slow host is tried again. */
  private static final double HALF_WEIGHT_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long MINIMUM_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * The mean over all hosts, for one direction and one kind of request: the cost of an inline
   * request is 1, and that of a sliced one is its bytes. Racing updates may drop a sample.
   */
  static final class FleetMean {
    /** Assumed until the process has measured a request: 20 ms, or 1 MB/s. */
    private static final double INITIAL_NANOS_PER_REQUEST = 20e6;

    private static final double INITIAL_NANOS_PER_BYTE = 1000;

    private final boolean sliced;
    private volatile double nanosPerCost;
    private volatile double loadedNanosPerCost;

    FleetMean(boolean sliced) {
      this.sliced = sliced;
    }

    /** Returns the mean duration of recent requests, scaled to byteCount; 0 without samples. */
    long getTypicalNanos(int byteCount) {
      return (long) (loadedNanosPerCost * computeCost(byteCount));
    }

    /** As getTypicalNanos, but without the wait behind other requests of this process. */
    long getUnqueuedNanos(int byteCount) {
      return (long) (nanosPerCost * computeCost(byteCount));
    }

    private long computeCost(int byteCount) {
      return sliced ? byteCount : 1;
    }

    private double getNanosPerCost() {
      double initial = sliced ? INITIAL_NANOS_PER_BYTE : INITIAL_NANOS_PER_REQUEST;
      return nanosPerCost == 0 ? initial : nanosPerCost;
    }

    private void addSample(double sample, double loadedSample) {
      double mean = LinkObservations.addFleetSample(nanosPerCost, sample);
      double loadedMean = LinkObservations.addFleetSample(loadedNanosPerCost, loadedSample);
      nanosPerCost = mean;
      loadedNanosPerCost = loadedMean;
    }
  }

  private final FleetMean fleet;
  private volatile long costInFlight;
  private volatile double nanosPerCost;
  private volatile long sampleTimeNanos;
  private double minimumNanosPerCost = Double.MAX_VALUE;
  private long minimumTimeNanos;

  DurationEstimate(FleetMean fleet) {
    this.fleet = fleet;
  }

  /** Returns the expected duration of a request sent now, which is at least latencyNanos. */
  long predictNanos(int byteCount, long latencyNanos, long nowNanos) {
    long cost = costInFlight + fleet.computeCost(byteCount);
    double prior = latencyNanos + fleet.getNanosPerCost() * cost;
    if (nanosPerCost == 0) {
      return (long) prior;
    }
    double age = Math.max(0, nowNanos - sampleTimeNanos);
    double own = Math.max(latencyNanos, nanosPerCost * cost);
    return (long) MovingAverage.addSample(own, prior, age / (age + HALF_WEIGHT_AGE_NANOS));
  }

  /** Returns the mean duration of recent requests to all hosts; 0 without samples. */
  public long getFleetTypicalNanos(int byteCount) {
    return fleet.getTypicalNanos(byteCount);
  }

  /** Adds a request, and returns the cost in flight including it. */
  public synchronized long beginRequest(int byteCount) {
    costInFlight += fleet.computeCost(byteCount);
    return costInFlight;
  }

  /** Removes a request that succeeded, and returns the shortest recent duration for its size. */
  public synchronized long completeRequest(
      int byteCount, long initialCost, long elapsedNanos, long nowNanos) {
    long cost = fleet.computeCost(byteCount);
    costInFlight -= cost;
    double sample = (double) elapsedNanos / initialCost;
    double loadedSample = (double) elapsedNanos / cost;
    addSample(sample, nowNanos);
    fleet.addSample(sample, loadedSample);
    if (loadedSample < minimumNanosPerCost
        || nowNanos - minimumTimeNanos > MINIMUM_LIFETIME_NANOS) {
      minimumNanosPerCost = loadedSample;
      minimumTimeNanos = nowNanos;
    }
    return (long) (minimumNanosPerCost * cost);
  }

  /** Removes a failed or cancelled request, whose elapsedNanos is a lower bound on its duration. */
  public synchronized void abortRequest(
      int byteCount, long initialCost, long elapsedNanos, long nowNanos) {
    costInFlight -= fleet.computeCost(byteCount);
    double lowerBound = (double) elapsedNanos / initialCost;
    if (lowerBound > (nanosPerCost == 0 ? fleet.nanosPerCost : nanosPerCost)) {
      addSample(2 * lowerBound, nowNanos);
    }
  }

  private synchronized void addSample(double sample, long nowNanos) {
    nanosPerCost = MovingAverage.addSample(nanosPerCost, sample, SAMPLE_WEIGHT);
    sampleTimeNanos = nowNanos;
  }
}
