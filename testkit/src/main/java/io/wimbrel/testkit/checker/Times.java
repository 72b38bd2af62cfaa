package io.wimbrel.testkit.checker;

import org.jspecify.annotations.Nullable;

/** Converts times of the history's clock. */
final class Times {
  static final long SECOND = 1_000_000_000L;

  /** Later than every event. */
  static final long NEVER = Long.MAX_VALUE / 2;

  /** Earlier than every event. */
  static final long ORIGIN = -NEVER;

  private Times() {}

  /** Rounds to milliseconds. */
  static double toSeconds(long nanos) {
    return Math.round(nanos / 1e6) / 1e3;
  }

  /** Returns the seconds from start to end, or null if either is {@link #NEVER}. */
  static @Nullable Double measureSeconds(long start, long end) {
    return start == NEVER || end == NEVER ? null : Double.valueOf(toSeconds(end - start));
  }
}
