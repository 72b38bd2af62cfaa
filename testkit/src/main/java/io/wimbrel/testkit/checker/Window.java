package io.wimbrel.testkit.checker;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Means cover the time from start to end, and series the time from start to seriesEnd. */
record Window(long start, long end, long seriesEnd) {
  private static final int MAX_STEP_COUNT = 400;

  long getStepNanos() {
    long unitNanos = HistoryChecker.SAMPLE_INTERVAL_NANOS;
    return unitNanos * Math.max(1, Math.ceilDiv(seriesEnd - start, unitNanos * MAX_STEP_COUNT));
  }

  /** Applies function to the start and the end of each step. */
  <T extends @Nullable Object> List<T> computeSeries(BiFunction<Long, Long, T> function) {
    long stepNanos = getStepNanos();
    return LongStream.iterate(start, from -> from < seriesEnd, from -> from + stepNanos)
        .mapToObj(from -> function.apply(from, Math.min(seriesEnd, from + stepNanos)))
        .toList();
  }
}
