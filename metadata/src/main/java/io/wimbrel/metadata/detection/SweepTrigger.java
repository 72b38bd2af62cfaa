package io.wimbrel.metadata.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Decides when to probe every host at once: when far more probes are delayed than usual, which is
 * the first sign of a correlated outage. Not thread-safe.
 */
final class SweepTrigger {
  /** A probe is delayed once it has taken this much longer than its host's peak latency. */
  private static final long DELAY_MARGIN_NANOS = MILLISECONDS.toNanos(40);

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long AVERAGING_NANOS = SECONDS.toNanos(5);

  /** A sweep needs this many delayed probes, plus STANDARD_DEVIATIONS above their usual count. */
  private static final int MIN_DELAYED_COUNT = 4;

  private static final int STANDARD_DEVIATIONS = 5;

  private long lastSweepNanos;
  private double meanDelayedCount;

  SweepTrigger(long nowNanos) {
    lastSweepNanos = nowNanos;
  }

  /** Returns whether a sweep starts now. Must be called once per tick. */
  boolean startSweepIfDue(List<HostObservation> onlineHosts, long nowNanos) {
    long elapsedNanos = nowNanos - lastSweepNanos;
    if (elapsedNanos < MIN_INTERVAL_NANOS) {
      return false;
    }
    long delayedCount =
        onlineHosts.stream()
            .filter(host ->
                host.isDelayed(DELAY_MARGIN_NANOS, nowNanos)
                    && !host.reachedOnlyByPeer
                    && host.getSilenceNanos(nowNanos) < elapsedNanos)
            .count();
    // Independent delays have a Poisson distribution, whose variance is its mean.
    if (delayedCount
        >= MIN_DELAYED_COUNT
            + meanDelayedCount
            + STANDARD_DEVIATIONS * Math.sqrt(meanDelayedCount)) {
      lastSweepNanos = nowNanos;
      // If the links have become congested, this count is the usual one from now on.
      meanDelayedCount = delayedCount;
      return true;
    }
    meanDelayedCount +=
        (delayedCount - meanDelayedCount) * ProbeTracker.TICK_INTERVAL.toNanos() / AVERAGING_NANOS;
    return false;
  }
}
