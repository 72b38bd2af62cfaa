package io.wimbrel.transfer;

import java.util.concurrent.TimeUnit;

/**
 * Predicts request durations in one direction of one host's link, as time per unit of cost
 * multiplied by the cost in flight. Thread-safe; predictions take no lock.
 */
final class LinkEstimate {
  /** The fixed cost of a request, in bytes, which stands for its round trip and disk access. */
  private static final int REQUEST_COST_BYTES = 16 * 1024;

  /** Assumed until the process has measured any request: 1 MB/s. */
  private static final double INITIAL_NANOS_PER_COST = 1000;

  private static final double SAMPLE_WEIGHT = 0.25;

  /** An estimate of this age weighs as much as the fleet mean, so a slow host is tried again. */
  private static final double HALF_WEIGHT_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long MINIMUM_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The mean over all hosts of one direction. Racing updates may drop a sample. */
  static final class FleetMean {
    private static final double FLEET_SAMPLE_WEIGHT = 0.02;

    private volatile double nanosPerCost;
    private volatile double loadedNanosPerCost;

    /** Returns the mean duration of recent requests, scaled to byteCount; 0 without samples. */
    long getTypicalNanos(int byteCount) {
      return (long) (loadedNanosPerCost * computeCost(byteCount));
    }

    private void addSample(double sample, double loadedSample) {
      double mean = updateMean(nanosPerCost, sample, FLEET_SAMPLE_WEIGHT);
      double loadedMean = updateMean(loadedNanosPerCost, loadedSample, FLEET_SAMPLE_WEIGHT);
      nanosPerCost = mean;
      loadedNanosPerCost = loadedMean;
    }
  }

  private final FleetMean fleetMean;
  private final MachineLoads.Machine machine;
  private volatile long costInFlight;
  private volatile double nanosPerCost;
  private volatile long sampleTimeNanos;
  private double minimumNanosPerCost = Double.MAX_VALUE;
  private long minimumTimeNanos;

  LinkEstimate(FleetMean fleetMean, MachineLoads.Machine machine) {
    this.machine = machine;
    this.fleetMean = fleetMean;
  }

  /** Returns the expected duration of a request sent now, which is at least latencyNanos. */
  long predictNanos(int byteCount, long latencyNanos, long nowNanos) {
    long cost = costInFlight + computeCost(byteCount);
    double fleetNanosPerCost =
        fleetMean.nanosPerCost == 0 ? INITIAL_NANOS_PER_COST : fleetMean.nanosPerCost;
    double prior = latencyNanos + fleetNanosPerCost * cost;
    if (nanosPerCost == 0) {
      return (long) prior;
    }
    double age = Math.max(0, nowNanos - sampleTimeNanos);
    double own = Math.max(latencyNanos, nanosPerCost * cost);
    return (long) updateMean(own, prior, age / (age + HALF_WEIGHT_AGE_NANOS));
  }

  /** Returns the factor by which the load of the host's machine scales its rank among hosts. */
  double computeMachineFactor(int byteCount, long nowNanos) {
    return machine.computeFactor(computeCost(byteCount), nowNanos);
  }

  /** Returns the mean duration of recent requests to all hosts, scaled to byteCount. */
  long getFleetTypicalNanos(int byteCount) {
    return fleetMean.getTypicalNanos(byteCount);
  }

  /** Call once, when the host leaves the cluster. */
  void releaseMachine() {
    machine.removeHost();
  }

  /** Adds a request, and returns the cost in flight including it. */
  synchronized long beginRequest(int byteCount) {
    costInFlight += computeCost(byteCount);
    machine.addCostInFlight(computeCost(byteCount));
    return costInFlight;
  }

  /** Removes a request that succeeded, and returns how much of elapsedNanos it spent queued. */
  synchronized long completeRequest(
      int byteCount, long initialCost, long elapsedNanos, long nowNanos) {
    long cost = computeCost(byteCount);
    costInFlight -= cost;
    machine.addCostInFlight(-cost);
    double sample = (double) elapsedNanos / initialCost;
    double loadedSample = (double) elapsedNanos / cost;
    addSample(sample, nowNanos);
    fleetMean.addSample(sample, loadedSample);
    machine.addSample(loadedSample, nowNanos);
    if (loadedSample < minimumNanosPerCost
        || nowNanos - minimumTimeNanos > MINIMUM_LIFETIME_NANOS) {
      minimumNanosPerCost = loadedSample;
      minimumTimeNanos = nowNanos;
    }
    return elapsedNanos - (long) (minimumNanosPerCost * cost);
  }

  /** Removes a failed or cancelled request, whose elapsedNanos is a lower bound on its duration. */
  synchronized void abortRequest(
      int byteCount, long initialCost, long elapsedNanos, long nowNanos) {
    costInFlight -= computeCost(byteCount);
    machine.addCostInFlight(-computeCost(byteCount));
    double lowerBound = (double) elapsedNanos / initialCost;
    if (lowerBound > (nanosPerCost == 0 ? fleetMean.nanosPerCost : nanosPerCost)) {
      addSample(2 * lowerBound, nowNanos);
    }
  }

  private synchronized void addSample(double sample, long nowNanos) {
    nanosPerCost = updateMean(nanosPerCost, sample, SAMPLE_WEIGHT);
    sampleTimeNanos = nowNanos;
  }

  private static long computeCost(int byteCount) {
    return (long) byteCount + REQUEST_COST_BYTES;
  }

  static double updateMean(double mean, double sample, double weight) {
    return mean == 0 ? sample : mean + weight * (sample - mean);
  }
}
