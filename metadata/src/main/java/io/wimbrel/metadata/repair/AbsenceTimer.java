package io.wimbrel.metadata.repair;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Finds the host events that are so old that a host which went offline in one is not expected to
 * return. Statuses carry no time, so ages count from when this process saw them. Thread-safe.
 */
final class AbsenceTimer {
  private static final int SAMPLES_PER_TIMEOUT = 64;

  private record Sample(long timeNanos, long eventSequence) {}

  private final long timeoutNanos;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long lostSequence;

  AbsenceTimer(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Records the applied eventSequence, and returns the one that was applied about a timeout ago.
   */
  synchronized long advanceTime(long nowNanos, long eventSequence) {
    if (samples.isEmpty()
        || nowNanos - samples.getLast().timeNanos() >= timeoutNanos / SAMPLES_PER_TIMEOUT) {
      samples.add(new Sample(nowNanos, eventSequence));
    } else {
      samples.add(new Sample(samples.removeLast().timeNanos(), eventSequence));
    }
    while (!samples.isEmpty() && nowNanos - samples.getFirst().timeNanos() >= timeoutNanos) {
      lostSequence = samples.remove().eventSequence();
    }
    return lostSequence;
  }
}
