package io.wimbrel.testkit.checker;

/** Arithmetic for the figures of a report. */
final class Figures {
  private Figures() {}

  /** Rounds to two decimal places. */
  static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }

  /** Returns the index of a percentile among count sorted values, by the nearest rank. */
  static int getRankIndex(int count, int percent) {
    return (int) Math.max(0, Math.ceilDiv((long) count * percent, 100) - 1);
  }
}
