package io.wimbrel.testkit.util;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The expected effect of losing a random 8% of many hosts, by the binomial distribution. */
public final class RandomOutage {
  private static final double LOSS_PROBABILITY = 0.08;

  private RandomOutage() {}

  /**
   * Returns the probability that lostCount of pieceCount pieces lose all their copyCount copies.
   */
  public static double computeLossProbability(int pieceCount, int copyCount, int lostCount) {
    double probability = Math.pow(LOSS_PROBABILITY, copyCount);
    return Math.pow(probability, lostCount)
        * Math.pow(1 - probability, pieceCount - lostCount)
        * LongMath.binomial(pieceCount, lostCount);
  }

  /** Returns the expected value per chunk after the outage; 0 without chunks. */
  public static double computeMean(long[] countsByHealth, IntUnaryOperator valueByHealth) {
    double sum = 0;
    for (int health = 0; health < countsByHealth.length; health++) {
      for (int lostCount = 0; lostCount <= health; lostCount++) {
        sum +=
            computeLossProbability(health, 1, lostCount)
                * countsByHealth[health]
                * valueByHealth.applyAsInt(health - lostCount);
      }
    }
    return sum / Math.max(1, Arrays.stream(countsByHealth).sum());
  }
}
