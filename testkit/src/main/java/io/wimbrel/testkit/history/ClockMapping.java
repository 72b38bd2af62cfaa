package io.wimbrel.testkit.history;

import io.wimbrel.protocol.v1.ClockSampled;
import java.util.Arrays;
import java.util.List;

/**
 * Converts one process's monotonic clock to the runner's, with a bound on the error.
 *
 * <p>The runner read its clock between the sending and the receipt of each sample, which bounds the
 * offset whatever the network delays were. The maximum drift carries those bounds to other times.
 * The estimate is the line that keeps the largest distance from all bounds, moved inside them where
 * the clock's rate was not constant. It never reorders the events of the process.
 */
final class ClockMapping {
  /** Twice the largest frequency correction that Linux applies to one clock, 500 ppm. */
  private static final double MAX_DRIFT = 1e-3;

  private static final int SEARCH_STEP_COUNT = 60;

  /** Subtracted from all offsets, so that a double holds them exactly. */
  private final long baseOffset;

  // Each sample has two points: its sending has an upper bound, and its receipt a lower bound.
  private final long[] times;
  private final double[] lowerBounds;
  private final double[] upperBounds;
  private final double[] offsets;

  /** The samples must be in order, and there must be at least one. */
  ClockMapping(String logName, List<ClockSampled> samples) {
    baseOffset = samples.getFirst().getRunnerNs() - samples.getFirst().getSentNs();
    times = new long[2 * samples.size()];
    lowerBounds = new double[times.length];
    upperBounds = new double[times.length];
    offsets = new double[times.length];
    for (int index = 0; index < times.length; index++) {
      ClockSampled sample = samples.get(index / 2);
      boolean sending = index % 2 == 0;
      times[index] = sending ? sample.getSentNs() : sample.getReceivedNs();
      double bound = (double) (sample.getRunnerNs() - times[index] - baseOffset);
      lowerBounds[index] = sending ? Double.NEGATIVE_INFINITY : bound;
      upperBounds[index] = sending ? bound : Double.POSITIVE_INFINITY;
    }
    Line line = fitLine();
    for (int index = 1; index < times.length; index++) {
      propagateBounds(index - 1, index);
    }
    for (int index = times.length - 1; index > 0; index--) {
      propagateBounds(index, index - 1);
    }
    for (int index = 0; index < times.length; index++) {
      if (lowerBounds[index] > upperBounds[index]) {
        throw new IllegalArgumentException(
            "the monotonic clock of %s jumped, or drifted from the runner's by more than %s, near sample %d"
                .formatted(logName, MAX_DRIFT, index / 2));
      }
      offsets[index] =
          Math.clamp(
              line.intercept() + line.slope() * getElapsedNanos(index),
              lowerBounds[index],
              upperBounds[index]);
    }
  }

  /** An offset that changes linearly. The margin is negative if it violates a bound. */
  private record Line(double slope, double intercept, double margin) {}

  /** A time on the runner's clock, which differs from the true one by at most maxErrorNanos. */
  record Estimate(long timeNanos, long maxErrorNanos) {}

  Estimate convertTime(long localNanos) {
    int position = Arrays.binarySearch(times, localNanos);
    int insertionIndex = position < 0 ? -position - 1 : position;
    int before = Math.max(0, insertionIndex - 1);
    int after = Math.min(times.length - 1, insertionIndex);
    double beforeNanos = (double) Math.abs(localNanos - times[before]);
    double afterNanos = (double) Math.abs(times[after] - localNanos);
    double offset =
        offsets[before]
            + (offsets[after] - offsets[before])
                * beforeNanos
                / Math.max(1, beforeNanos + afterNanos);
    double lowerBound =
        Math.max(
            lowerBounds[before] - MAX_DRIFT * beforeNanos,
            lowerBounds[after] - MAX_DRIFT * afterNanos);
    double upperBound =
        Math.min(
            upperBounds[before] + MAX_DRIFT * beforeNanos,
            upperBounds[after] + MAX_DRIFT * afterNanos);
    return new Estimate(
        localNanos + baseOffset + Math.round(offset),
        1 + (long) Math.ceil(Math.max(offset - lowerBound, upperBound - offset)));
  }

  /** The margin is a concave function of the slope, so a ternary search finds its maximum. */
  private Line fitLine() {
    double minSlope = -MAX_DRIFT;
    double maxSlope = MAX_DRIFT;
    for (int step = 0; step < SEARCH_STEP_COUNT; step++) {
      double third = (maxSlope - minSlope) / 3;
      if (centerLine(minSlope + third).margin() < centerLine(maxSlope - third).margin()) {
        minSlope += third;
      } else {
        maxSlope -= third;
      }
    }
    return centerLine(minSlope);
  }

  private Line centerLine(double slope) {
    double minIntercept = Double.NEGATIVE_INFINITY;
    double maxIntercept = Double.POSITIVE_INFINITY;
    for (int index = 0; index < times.length; index++) {
      minIntercept = Math.max(minIntercept, lowerBounds[index] - slope * getElapsedNanos(index));
      maxIntercept = Math.min(maxIntercept, upperBounds[index] - slope * getElapsedNanos(index));
    }
    return new Line(slope, (minIntercept + maxIntercept) / 2, maxIntercept - minIntercept);
  }

  private void propagateBounds(int from, int to) {
    double drift = MAX_DRIFT * Math.abs(getElapsedNanos(to) - getElapsedNanos(from));
    lowerBounds[to] = Math.max(lowerBounds[to], lowerBounds[from] - drift);
    upperBounds[to] = Math.min(upperBounds[to], upperBounds[from] + drift);
  }

  private double getElapsedNanos(int index) {
    return (double) (times[index] - times[0]);
  }
}
