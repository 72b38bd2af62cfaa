package io.wimbrel.protocol.link;

import java.util.HashSet;
import java.util.Set;

/**
 * Measures the standing queue of a link, which is the least delay of an interval: a pause of one
 * peer, or a loss on one connection, delays only some slices.
 */
final class QueueMeter {

  /** A queue that too few peers have met for this long no longer stands. */
  private static final double EXPIRY_NANOS = 1e9;

  private final RateController.Settings settings;
  private final Set<Object> intervalPeers = new HashSet<>();
  private long intervalStartNanos;
  private long intervalDelayNanos = Long.MAX_VALUE;
  private long standingDelayNanos;

  /** Delay that a lower rate does not remove: other traffic, or a change of the route. */
  private long externalNanos;

  QueueMeter(RateController.Settings settings) {
    this.settings = settings;
  }

  long getQueueNanos() {
    return computeOwnDelay(standingDelayNanos);
  }

  /** Returns the whole standing delay, if several peers show a queue on this link; otherwise 0. */
  long getSharedDelayNanos() {
    return !settings.trustsSingleDelays() && getQueueNanos() > 0 ? standingDelayNanos : 0;
  }

  /** Records the first slice on an idle link, which meets no queue of this link's own making. */
  void recordFirstDelay(long delayNanos, long nowNanos) {
    standingDelayNanos = delayNanos;
    markQueueExternal();
    startInterval(nowNanos);
  }

  void markQueueExternal() {
    externalNanos = standingDelayNanos;
  }

  void recordDelay(Flow flow, int byteCount, long delayNanos, double intervalNanos, long nowNanos) {
    externalNanos = Math.min(externalNanos, delayNanos);
    intervalDelayNanos = Math.min(intervalDelayNanos, delayNanos);
    standingDelayNanos = Math.min(standingDelayNanos, delayNanos);
    if (intervalPeers.size() < settings.minPeerCount() && byteCount >= settings.minSampleBytes()) {
      intervalPeers.add(flow.peer);
    }
    if (nowNanos - intervalStartNanos >= intervalNanos
        && intervalPeers.size() == settings.minPeerCount()) {
      standingDelayNanos = intervalDelayNanos;
      startInterval(nowNanos);
    } else if (nowNanos - intervalStartNanos >= Math.max(intervalNanos, EXPIRY_NANOS)) {
      standingDelayNanos = 0;
      startInterval(nowNanos);
    }
  }

  long computeOwnDelay(long delayNanos) {
    return Math.max(0, delayNanos - Math.max(externalNanos, settings.peerDelayNanos()));
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    intervalDelayNanos = Long.MAX_VALUE;
    intervalPeers.clear();
  }
}
