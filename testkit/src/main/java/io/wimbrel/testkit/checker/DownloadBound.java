package io.wimbrel.testkit.checker;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds the time in which links can carry the downloads of a set of repairs, each of which may mix
 * its plans and sources freely.
 *
 * <p>Give each link a price per byte. In time T, the links deliver bytes worth at most T times the
 * sum of rate times price, and the repairs need at least the sum of their cheapest plans. So every
 * set of prices gives a lower bound on T, and the best prices give the optimum (the dual of the
 * linear program). The search raises the prices of overloaded links. The mean of the cheapest plans
 * is a feasible solution, so it also shows how close the bound is.
 */
final class DownloadBound {
  private static final double MAX_GAP = 1.01;
  private static final int MAX_ITERATION_COUNT = 4096;
  private static final int REPAIRS_PER_TASK = 4096;

  /** Downloads bytesPerSource from each of any sourceCount sources. */
  record Plan(int sourceCount, double bytesPerSource) {}

  /**
   * The sources are link indexes. Every plan must have enough of them. The search reorders them.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Repair(int[] sources, List<Plan> plans) {}

  private final List<Repair> repairs;

  /** In bytes per second, and infinite if unlimited. All bytes also pass the last link. */
  private final double[] rates;

  private DownloadBound(List<Repair> repairs, double[] rates) {
    this.repairs = repairs;
    this.rates = rates;
  }

  /** Every byte passes the link of its source, and a link of sharedRate. */
  static double computeSeconds(List<Repair> repairs, double[] sourceRates, double sharedRate) {
    double[] rates = Arrays.copyOf(sourceRates, sourceRates.length + 1);
    rates[sourceRates.length] = sharedRate;
    return new DownloadBound(repairs, rates).searchPrices();
  }

  private double searchPrices() {
    // A link's weight is its price times its rate. The weights sum to 1.
    double[] weights = Arrays.stream(rates).map(rate -> Double.isFinite(rate) ? 1 : 0).toArray();
    double lowerBound = 0;
    double upperBound = Double.POSITIVE_INFINITY;
    double[] weightSums = new double[rates.length];
    double[] busySums = new double[rates.length];
    int summedCount = 0;
    if (!normalizeWeights(weights)) {
      return 0;
    }
    for (int iteration = 1;
        iteration <= MAX_ITERATION_COUNT && upperBound > MAX_GAP * lowerBound;
        iteration++) {
      double[] busySeconds = computeBusySeconds(weights);
      double meanSeconds = computeMean(busySeconds, weights);
      if (meanSeconds == 0) {
        break;
      }
      lowerBound = Math.max(lowerBound, meanSeconds);
      addValues(busySums, busySeconds);
      addValues(weightSums, weights);
      summedCount++;
      upperBound = Math.min(upperBound, Arrays.stream(busySums).max().orElseThrow() / summedCount);
      if (iteration % 16 == 0) {
        // The weights oscillate around the optimum, so their mean is closer to it.
        double[] meanWeights = weightSums.clone();
        normalizeWeights(meanWeights);
        lowerBound =
            Math.max(lowerBound, computeMean(computeBusySeconds(meanWeights), meanWeights));
      }
      if (Integer.bitCount(iteration) == 1) {
        Arrays.fill(weightSums, 0);
        Arrays.fill(busySums, 0);
        summedCount = 0;
      }
      double stepSize = 1 / Math.sqrt(iteration);
      for (int link = 0; link < weights.length; link++) {
        double overload = Math.min(busySeconds[link] / meanSeconds - 1, 1 / stepSize);
        weights[link] *= Math.exp(stepSize * overload);
      }
      normalizeWeights(weights);
    }
    return lowerBound;
  }

  /** Returns the time for which each link is busy if every repair takes its cheapest plan. */
  private double[] computeBusySeconds(double[] weights) {
    double[] prices = new double[rates.length];
    Arrays.setAll(prices, link -> weights[link] / rates[link]);
    double[] seconds = new double[rates.length];
    IntStream.range(0, Math.ceilDiv(repairs.size(), REPAIRS_PER_TASK))
        .parallel()
        .mapToObj(task -> {
          double[] bytes = new double[rates.length];
          repairs
              .subList(
                  task * REPAIRS_PER_TASK, Math.min(repairs.size(), (task + 1) * REPAIRS_PER_TASK))
              .forEach(repair -> addCheapestPlan(repair, prices, bytes));
          return bytes;
        })
        .forEachOrdered(bytes -> addValues(seconds, bytes));
    Arrays.setAll(seconds, link -> seconds[link] / rates[link]);
    return seconds;
  }

  private static void addCheapestPlan(Repair repair, double[] prices, double[] bytes) {
    int sharedLink = prices.length - 1;
    int[] sources = repair.sources();
    // An insertion sort in place, because the order changes little between iterations.
    for (int next = 1; next < sources.length; next++) {
      int source = sources[next];
      int index = next;
      for (; index > 0 && prices[sources[index - 1]] > prices[source]; index--) {
        sources[index] = sources[index - 1];
      }
      sources[index] = source;
    }
    double[] priceSums = new double[sources.length + 1];
    for (int index = 0; index < sources.length; index++) {
      priceSums[index + 1] = priceSums[index] + prices[sources[index]] + prices[sharedLink];
    }
    Plan cheapest = repair.plans().getFirst();
    for (Plan plan : repair.plans()) {
      if (plan.bytesPerSource() * priceSums[plan.sourceCount()]
          < cheapest.bytesPerSource() * priceSums[cheapest.sourceCount()]) {
        cheapest = plan;
      }
    }
    for (int index = 0; index < cheapest.sourceCount(); index++) {
      bytes[sources[index]] += cheapest.bytesPerSource();
    }
    bytes[sharedLink] += cheapest.sourceCount() * cheapest.bytesPerSource();
  }

  /** Returns false if all weights are 0. */
  private static boolean normalizeWeights(double[] weights) {
    double sum = Arrays.stream(weights).sum();
    Arrays.setAll(weights, link -> weights[link] / sum);
    return sum > 0;
  }

  private static double computeMean(double[] values, double[] weights) {
    return IntStream.range(0, values.length)
        .mapToDouble(link -> values[link] * weights[link])
        .sum();
  }

  private static void addValues(double[] sums, double[] values) {
    Arrays.setAll(sums, index -> sums[index] + values[index]);
  }
}
