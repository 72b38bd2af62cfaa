package io.wimbrel.metadata.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Decides when to probe every host at once, because an outage may have begun: when far more probes
 * are delayed than usual or, where delays are common, when many hosts become suspects. Not
 * thread-safe.
 */
final class SweepTrigger {
  /** A probe is delayed once it has taken this much longer than its host's peak latency. */
  private static final long DELAY_MARGIN_NANOS = MILLISECONDS.toNanos(40);

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long AVERAGING_NANOS = SECONDS.toNanos(5);
  private static final int MIN_HOST_COUNT = 4;
  private static final int STANDARD_DEVIATIONS = 5;
  private static final double SUSPECT_FRACTION = 0.005;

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
    List<HostObservation> delayedHosts =
        onlineHosts.stream()
            .filter(host ->
                host.isDelayed(DELAY_MARGIN_NANOS, nowNanos)
                    && !host.reachedOnlyByPeer
                    && host.getSilenceNanos(nowNanos) < elapsedNanos)
            .toList();
    // Independent delays have a Poisson distribution, whose variance is its mean.
    double unusualCount =
        MIN_HOST_COUNT + meanDelayedCount + STANDARD_DEVIATIONS * Math.sqrt(meanDelayedCount);
    if (delayedHosts.size() >= unusualCount
        || delayedHosts.stream().filter(host -> host.isSuspect(nowNanos)).count()
            >= Math.max(MIN_HOST_COUNT, SUSPECT_FRACTION * onlineHosts.size())) {
      lastSweepNanos = nowNanos;
      // Lasting congestion thus causes a few sweeps, and one stall hides no later outage.
      meanDelayedCount = Math.min(delayedHosts.size(), unusualCount);
      return true;
    }
    meanDelayedCount +=
        (delayedHosts.size() - meanDelayedCount)
            * ProbeTracker.TICK_INTERVAL.toNanos()
            / AVERAGING_NANOS;
    return false;
  }
}
