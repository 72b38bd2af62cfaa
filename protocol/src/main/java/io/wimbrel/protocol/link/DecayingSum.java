package io.wimbrel.protocol.link;

/**
 * A sum whose terms decay exponentially. Divided by its time constant, it is a recent rate. Not
 * thread-safe.
 */
public final class DecayingSum {
  private double timeConstantNanos;
  private double sum;
  private long updateTimeNanos;

  public DecayingSum(double timeConstantNanos, long nowNanos) {
    this.timeConstantNanos = timeConstantNanos;
    updateTimeNanos = nowNanos;
  }

  public void setTimeConstant(double nanos) {
    timeConstantNanos = nanos;
  }

  public void addValue(double value, long nowNanos) {
    sum = getSum(nowNanos) + value;
    updateTimeNanos = nowNanos;
  }

  public double getSum(long nowNanos) {
    return sum * Math.exp(Math.min(0, updateTimeNanos - nowNanos) / timeConstantNanos);
  }

  /** Returns the sum as of the last addValue. */
  public double getLastSum() {
    return sum;
  }

  public double getRatePerNano(long nowNanos) {
    return getSum(nowNanos) / timeConstantNanos;
  }
}
