package io.wimbrel.scheduler;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Stats;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Estimates the lasting rate of piece loss. Hosts may leave every second or once an hour, so it
 * keeps windows from 24 s to 55 hours, and uses the one that proves the highest rate. A window's
 * mean clamps its extreme intervals, so a single outage is no churn; see journal/repair-load.md.
 */
final class ChurnEstimator {
  private static final int WINDOW_COUNT = 14;
  private static final int MAX_INTERVAL_COUNT = 12;
  private static final int MIN_INTERVAL_COUNT = 6;

  /** At each end. An outage, and the return of its hosts, can each span two intervals. */
  private static final int EXTREME_INTERVAL_COUNT = 2;

  private static final double CONFIDENCE_STANDARD_ERRORS = 2.5;
  private static final double TOLERATED_PIECES_PER_CHUNK = 0.5;

  /** A loss in fewer intervals is no churn. */
  private static final int MIN_LOSS_INTERVAL_COUNT = 4;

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
      int intervalS = getIntervalS(index);
      openIntervalSums[index] += lostPiecesPerS;
      if (secondCount % intervalS == 0) {
        windows.get(index).add(openIntervalSums[index] / intervalS);
        openIntervalSums[index] = 0;
      }
    }
  }

  /** Uses the longest window if none proves a positive rate. */
  Estimate estimateChurn(long chunkCount) {
    return IntStream.range(0, WINDOW_COUNT)
        .map(index -> WINDOW_COUNT - 1 - index)
        .filter(index -> windows.get(index).size() >= MIN_INTERVAL_COUNT)
        .mapToObj(index -> estimateWindow(index, chunkCount))
        .max(Comparator.comparingDouble(Estimate::minPiecesPerS))
        .orElse(new Estimate(0, 0));
  }

  /**
   * Returns the winsorized mean. Its bound subtracts the statistical error, or the tolerated loss
   * if that is less: churn that already lowers health cannot wait for more evidence.
   */
  private Estimate estimateWindow(int index, long chunkCount) {
    double[] rates =
        windows.get(index).stream().mapToDouble(Double::doubleValue).sorted().toArray();
    if (rates[rates.length - MIN_LOSS_INTERVAL_COUNT] <= 0) {
      return new Estimate(0, 0);
    }
    // Only returns are outliers at the low end. An interval without loss is evidence.
    double minRate = Math.min(0, rates[EXTREME_INTERVAL_COUNT]);
    double maxRate = rates[rates.length - 1 - EXTREME_INTERVAL_COUNT];
    Stats stats = Stats.of(Arrays.stream(rates).map(rate -> Math.clamp(rate, minRate, maxRate)));
    double standardError =
        stats.sampleStandardDeviation()
            * Math.sqrt(rates.length)
            / (rates.length - 2 * EXTREME_INTERVAL_COUNT);
    double toleratedRate =
        TOLERATED_PIECES_PER_CHUNK * chunkCount / rates.length / getIntervalS(index);
    return new Estimate(
        Math.max(0, stats.mean()),
        Math.max(
            0, stats.mean() - Math.min(CONFIDENCE_STANDARD_ERRORS * standardError, toleratedRate)));
  }

  private static int getIntervalS(int index) {
    return 2 << index;
  }
}
