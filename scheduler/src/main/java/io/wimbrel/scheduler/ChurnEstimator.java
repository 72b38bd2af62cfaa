package io.wimbrel.scheduler;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Stats;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates the lasting rate of piece loss. Hosts may leave every second or once an hour, so it
 * keeps windows from 24 s to 55 hours, and uses the one that proves the highest rate. A window's
 * mean omits its extreme intervals, so a single outage is no churn; see journal/repair-load.md.
 */
final class ChurnEstimator {
  private static final int WINDOW_COUNT = 14;
  private static final int MAX_INTERVAL_COUNT = 12;
  private static final int MIN_INTERVAL_COUNT = 8;

  /** At each end. An outage, and the return of its hosts, can each span two intervals. */
  private static final int TRIMMED_INTERVAL_COUNT = 2;

  private static final double CONFIDENCE_STANDARD_ERRORS = 2.5;

  /** A rate and its lower confidence bound; neither is negative. */
  record Estimate(double piecesPerS, double minPiecesPerS) {}

  /** Element i has the loss rates of the last intervals of 2 to the power of i + 1 seconds. */
  private final List<EvictingQueue<Double>> windows =
      Stream.generate(() -> EvictingQueue.<Double>create(MAX_INTERVAL_COUNT))
          .limit(WINDOW_COUNT)
          .toList();

  private final double[] openIntervalSums = new double[WINDOW_COUNT];
  private long secondCount;

  /** Records the next second. The rate is negative if more pieces returned than were lost. */
  void addSecond(double lostPiecesPerS) {
    secondCount++;
    for (int index = 0; index < WINDOW_COUNT; index++) {
      int intervalS = 2 << index;
      openIntervalSums[index] += lostPiecesPerS;
      if (secondCount % intervalS == 0) {
        windows.get(index).add(openIntervalSums[index] / intervalS);
        openIntervalSums[index] = 0;
      }
    }
  }

  /** Uses the longest window if none proves a positive rate. */
  Estimate estimateChurn() {
    return windows.reversed().stream()
        .filter(window -> window.size() >= MIN_INTERVAL_COUNT)
        .map(ChurnEstimator::estimateWindow)
        .max(Comparator.comparingDouble(Estimate::minPiecesPerS))
        .orElse(new Estimate(0, 0));
  }

  /** Returns the trimmed mean, whose standard error follows from the winsorized rates. */
  private static Estimate estimateWindow(Collection<Double> window) {
    double[] rates = window.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    double[] kept =
        Arrays.copyOfRange(rates, TRIMMED_INTERVAL_COUNT, rates.length - TRIMMED_INTERVAL_COUNT);
    Stats winsorized =
        Stats.of(
            Arrays.stream(rates).map(rate -> Math.clamp(rate, kept[0], kept[kept.length - 1])));
    double mean = Stats.meanOf(kept);
    double error = winsorized.sampleStandardDeviation() * Math.sqrt(rates.length) / kept.length;
    return new Estimate(Math.max(0, mean), Math.max(0, mean - CONFIDENCE_STANDARD_ERRORS * error));
  }
}
