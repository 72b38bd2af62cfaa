package io.wimbrel.benchmarks.returns;

/**
 * How hosts leave and return. In every trace 2% of hosts go offline per hour, and 8% together once
 * a day on average.
 */
public enum ReturnTrace {
  NONE_RETURN(0, 20),
  HALF_RETURN(0.5, 20),
  MOST_RETURN(0.9, 20),
  LONG_ABSENCES(0.9, 360),
  /** The hosts of a daily outage are whole providers. */
  PROVIDER_OUTAGES(0.9, 20),
  /** A fifth of the hosts fail 16 times as often as the others. */
  UNEVEN_HOSTS(0.9, 20);

  final double returnFraction;

  /** The median of a log-normal distribution with sigma 1.5. */
  final int medianAbsenceMinutes;

  ReturnTrace(double returnFraction, int medianAbsenceMinutes) {
    this.returnFraction = returnFraction;
    this.medianAbsenceMinutes = medianAbsenceMinutes;
  }
}
