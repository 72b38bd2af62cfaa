package io.wimbrel.scheduler;

import java.util.ArrayDeque;

/** The value that an increasing sequence number had a fixed time ago. */
final class DelayedSequence {
  private record Change(long sequence, long timeNanos) {}

  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private final long delayNanos;
  private long delayedSequence;

  /** The age of initialSequence is unknown, so it counts as old. */
  DelayedSequence(long initialSequence, long delayNanos) {
    this.delayNanos = delayNanos;
    delayedSequence = initialSequence;
  }

  void recordSequence(long sequence, long nowNanos) {
    long previousSequence = getDelayedSequence(nowNanos);
    if (sequence > (changes.isEmpty() ? previousSequence : changes.getLast().sequence())) {
      changes.addLast(new Change(sequence, nowNanos));
    }
  }

  /** Treats every recorded change as old. */
  void skipDelay() {
    while (!changes.isEmpty()) {
      delayedSequence = changes.removeFirst().sequence();
    }
  }

  long getDelayedSequence(long nowNanos) {
    while (!changes.isEmpty() && nowNanos - changes.getFirst().timeNanos() >= delayNanos) {
      delayedSequence = changes.removeFirst().sequence();
    }
    return delayedSequence;
  }
}
