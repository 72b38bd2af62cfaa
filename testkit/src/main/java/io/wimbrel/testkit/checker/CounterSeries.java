package io.wimbrel.testkit.checker;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** A counter over time, which grows at a constant rate within each interval that was added. */
final class CounterSeries {
  private final LongArrayList times = LongArrayList.of(Times.ORIGIN);
  private final DoubleArrayList totals = DoubleArrayList.of(0);

  /** Intervals must be added in time order. One that overlaps its predecessor is shortened. */
  void addInterval(long from, long to, double amount) {
    if (amount == 0) {
      return;
    }
    double total = totals.topDouble();
    if (from > times.topLong()) {
      times.add(from);
      totals.add(total);
    }
    times.add(Math.max(to, times.topLong() + 1));
    totals.add(total + amount);
  }

  double getGrowth(long from, long to) {
    return getTotal(to) - getTotal(from);
  }

  double getGrowthPerSecond(long from, long to) {
    return to > from ? getGrowth(from, to) * Times.SECOND / (to - from) : 0;
  }

  private double getTotal(long time) {
    int index = Arrays.binarySearch(times.elements(), 0, times.size(), time);
    if (index >= 0) {
      return totals.getDouble(index);
    }
    int next = -index - 1;
    if (next == times.size()) {
      return totals.topDouble();
    }
    long start = times.getLong(next - 1);
    double fraction = (double) (time - start) / (times.getLong(next) - start);
    return totals.getDouble(next - 1) * (1 - fraction) + totals.getDouble(next) * fraction;
  }
}
