package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.billing.UsageReporter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A span of Unix time for which stored bytes are billed. */
record UsageInterval(long startMs, long endMs) {
  static final long DAY_MS = Duration.ofDays(1).toMillis();

  /**
   * Returns the interval from billedUntilMs to nowMs. It is empty while the clock is behind
   * billedUntilMs, so no time is billed twice. A difference of more than a day is a clock jump or a
   * stopped cluster: nothing is billed, and the next interval starts at nowMs.
   */
  static UsageInterval since(long billedUntilMs, long nowMs) {
    return Math.abs(nowMs - billedUntilMs) > DAY_MS
        ? new UsageInterval(nowMs, nowMs)
        : new UsageInterval(billedUntilMs, Math.max(billedUntilMs, nowMs));
  }

  /** Joins each of intervals to its predecessor if it starts at that one's end. */
  static List<UsageInterval> mergeAdjacent(List<UsageInterval> intervals) {
    List<UsageInterval> merged = new ArrayList<>();
    for (UsageInterval interval : intervals) {
      boolean adjacent = !merged.isEmpty() && merged.getLast().endMs() == interval.startMs();
      merged.add(
          adjacent ? new UsageInterval(merged.removeLast().startMs(), interval.endMs()) : interval);
    }
    return merged;
  }

  long getDurationMs() {
    return endMs - startMs;
  }

  double computeByteHours(long byteCount) {
    return (double) byteCount * getDurationMs() / Duration.ofHours(1).toMillis();
  }

  /** Passes each UTC day that this interval overlaps, with the overlap. */
  void forEachDay(BiConsumer<Integer, UsageInterval> visitor) {
    long timeMs = startMs;
    while (timeMs < endMs) {
      int epochDay = UsageReporter.toEpochDay(timeMs);
      var overlap = new UsageInterval(timeMs, Math.min(endMs, (epochDay + 1) * DAY_MS));
      visitor.accept(epochDay, overlap);
      timeMs = overlap.endMs();
    }
  }
}
