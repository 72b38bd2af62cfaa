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
  private int highestRepairedHealth;
  private long maxOvertakenCount;

  PriorityOrderCheck(long[] initialHistogram, int dataPieces) {
    this.initialHistogram = initialHistogram.clone();
    this.dataPieces = dataPieces;
    highestRepairedHealth = dataPieces;
  }

  void addSample(long[] histogram) {
    // Shards are sampled one after another, so compare with what the previous sample showed.
    maxOvertakenCount =
        Math.max(
            maxOvertakenCount, Arrays.stream(histogram, dataPieces, highestRepairedHealth).sum());
    for (int health = highestRepairedHealth; health < histogram.length; health++) {
      if (histogram[health] < initialHistogram[health]) {
        highestRepairedHealth = health;
      }
    }
  }

  long getMaxOvertakenCount() {
    return maxOvertakenCount;
  }
}
