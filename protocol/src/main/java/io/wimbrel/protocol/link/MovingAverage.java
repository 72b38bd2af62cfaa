package io.wimbrel.protocol.link;

/** Exponential moving averages of positive values. An average of 0 has no samples yet. */
public final class MovingAverage {
  private MovingAverage() {}

  public static double addSample(double average, double sample, double weight) {
    return average == 0 ? sample : average + weight * (sample - average);
  }
}
