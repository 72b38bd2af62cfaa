package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.ClockReading;
import io.wimbrel.metadata.shard.v1.ClockState;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import java.time.Duration;

/**
 * The shard's own measure of time, which no wall clock can advance. It sums the intervals between
 * the monotonic readings that commands of one leader term carry, so a failover, a restart or a
 * restore only delays it. It starts with the first settings of a bucket. See
 * journal/retention-clock.md.
 */
record ShardClock(ApplyContext context) {
  /** The leader proposes a reading this often, also when no client writes. */
  static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the effect of a monotonic clock that jumps, as that of a migrated machine can. */
  static final long MAX_STEP_MS = 5000;

  /**
   * Lifecycle rules catch up with the wall clock by 1 ms in this many. Downtime looks like a wall
   * clock that jumped, so this also bounds how early they delete.
   */
  private static final int SLEW_INTERVAL_MS = 100;

  /** Returns the time against which lifecycle rules compare ages. */
  static long getLifecycleTimeMs(ShardCounters counters, long wallTimeMs) {
    return Math.min(wallTimeMs, counters.getClock().getSlewedTimeMs());
  }

  void startIfStopped(ClockReading reading) {
    if (!context.counters.hasClock()) {
      context.counters.setClock(
          ClockState.newBuilder().setLastReading(reading).setSlewedTimeMs(context.proposedAtMs));
    }
  }

  /** Ignores a reading that is not newer than the last, or that no leader took. */
  void applyReading(ClockReading reading) {
    if (!context.counters.hasClock() || reading.getLeaderTerm() == 0) {
      return;
    }
    ClockState.Builder clock = context.counters.getClockBuilder();
    ClockReading last = clock.getLastReading();
    long stepMs = Math.min(reading.getMonotonicMs() - last.getMonotonicMs(), MAX_STEP_MS);
    if (reading.getLeaderTerm() > last.getLeaderTerm()) {
      clock.setLastReading(reading);
    } else if (reading.getLeaderTerm() == last.getLeaderTerm() && stepMs > 0) {
      long slewedMs = clock.getSlewedTimeMs();
      long elapsedMs = clock.getElapsedMs() + stepMs;
      long maxSlewMs = elapsedMs / SLEW_INTERVAL_MS - clock.getElapsedMs() / SLEW_INTERVAL_MS;
      clock
          .setLastReading(reading)
          .setElapsedMs(elapsedMs)
          .setSlewedTimeMs(
              Math.clamp(context.proposedAtMs, slewedMs, slewedMs + stepMs + maxSlewMs));
    }
  }

  long getElapsedMs() {
    return context.counters.getClockOrBuilder().getElapsedMs();
  }

  /** Returns the time from which an age counts. A wall clock that jumped back does not lower it. */
  long getAgeStartMs() {
    return Math.max(context.proposedAtMs, context.counters.getClockOrBuilder().getSlewedTimeMs());
  }
}
