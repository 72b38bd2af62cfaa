package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Limits the transfers in flight to what the hosts finished in about the last 15 s, plus a minimum.
 * By Little's law that bounds their duration, so an overload waits in the gateway's queue, and no
 * write outlasts the 60 s grace period of a collection. Not thread-safe.
 */
final class BacklogLimit {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(15);

  private final long minimumBytes;
  private final Ticker clock;
  private double finishedBytes;
  private long updatedAtNanos;

  BacklogLimit(long minimumBytes, Ticker clock) {
    this.minimumBytes = minimumBytes;
    this.clock = clock;
    updatedAtNanos = clock.read();
  }

  void recordFinishedBytes(long bytes) {
    long nowNanos = clock.read();
    finishedBytes =
        bytes
            + finishedBytes
                * Math.exp((double) (updatedAtNanos - nowNanos) / TIME_CONSTANT.toNanos());
    updatedAtNanos = nowNanos;
  }

  long getLimitBytes() {
    recordFinishedBytes(0);
    return minimumBytes + (long) finishedBytes;
  }
}
