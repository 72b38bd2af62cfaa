package io.wimbrel.metadata.shard;

import java.time.Duration;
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

  static int toEpochDay(long timeMs) {
    return (int) Math.floorDiv(timeMs, DAY_MS);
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
      int epochDay = toEpochDay(timeMs);
      var overlap = new UsageInterval(timeMs, Math.min(endMs, (epochDay + 1) * DAY_MS));
      visitor.accept(epochDay, overlap);
      timeMs = overlap.endMs();
    }
  }
}
