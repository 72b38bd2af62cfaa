package io.wimbrel.testkit.scenario;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A discrete probability distribution over the indexes of a list of weights. */
public final class Distribution {
  private final double[] cumulativeWeights;

  Distribution(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int index = 1; index < weights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  /** Returns the distribution in which index i has weight 1 / (i + 1)^exponent. */
  public static Distribution createZipf(int size, double exponent) {
    return new Distribution(
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  public int drawIndex(RandomGenerator random) {
    int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return position < 0 ? -position - 1 : position + 1;
  }

  /** Splits total into counts proportional to the weights, none 0 if total is large enough. */
  int[] splitPositive(int total) {
    int minimum = total >= cumulativeWeights.length ? 1 : 0;
    return Arrays.stream(splitTotal(total - minimum * cumulativeWeights.length))
        .map(count -> count + minimum)
        .toArray();
  }

  /** Splits total into counts proportional to the weights. */
  int[] splitTotal(int total) {
    int[] counts = new int[cumulativeWeights.length];
    int assignedCount = 0;
    for (int index = 0; index < counts.length; index++) {
      counts[index] =
          (int) Math.round(cumulativeWeights[index] / getTotalWeight() * total) - assignedCount;
      assignedCount += counts[index];
    }
    return counts;
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
