package io.wimbrel.benchmarks.scheduler;

import java.util.Arrays;

/**
 * Checks priority order from successive health histograms, while repairs are the only change. Once
 * a repair at some health has committed, every less healthy chunk that remains has been overtaken.
 * In priority order those chunks have all started, so they cannot outnumber the workers' slots.
 */
final class PriorityOrderCheck {
  private final long[] initialHistogram;
  private final int dataPieces;
  private long earlierGrantCount;
  private int highestRepairedHealth;
  private long maxOvertakenCount;

  /** earlierGrantCount bounds the repairs that started before the last change of health. */
  PriorityOrderCheck(long[] initialHistogram, int dataPieces, long earlierGrantCount) {
    this.earlierGrantCount = earlierGrantCount;
    this.initialHistogram = initialHistogram.clone();
    this.dataPieces = dataPieces;
    highestRepairedHealth = dataPieces;
  }

  void addSample(long[] histogram) {
    // Shards are sampled one after another, so compare with what the previous sample showed.
    maxOvertakenCount =
        Math.max(
            maxOvertakenCount, Arrays.stream(histogram, dataPieces, highestRepairedHealth).sum());
    long repairedCount = 0;
    for (int health = histogram.length - 1; health > highestRepairedHealth; health--) {
      repairedCount += Math.max(0, initialHistogram[health] - histogram[health]);
      if (repairedCount > earlierGrantCount) {
        highestRepairedHealth = health;
      }
    }
  }

  /** Declares that histogram includes every earlier grant, so that each further repair counts. */
  void endEarlierGrants(long[] histogram) {
    if (earlierGrantCount > 0) {
      earlierGrantCount = 0;
      System.arraycopy(histogram, 0, initialHistogram, 0, histogram.length);
    }
  }

  long getMaxOvertakenCount() {
    return maxOvertakenCount;
  }
}
