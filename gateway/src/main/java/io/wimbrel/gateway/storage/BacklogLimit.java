package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import io.wimbrel.protocol.link.DecayingSum;
import java.time.Duration;

/**
 * Limits the transfers in flight to what the hosts finished in about the last 15 s, plus a minimum.
 * By Little's law that bounds their duration, so an overload waits in the gateway's queue. Not
 * thread-safe.
 */
final class BacklogLimit {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(15);

  private final long minimumBytes;
  private final Ticker clock;
  private final DecayingSum finishedBytes;

  BacklogLimit(long minimumBytes, Ticker clock) {
    this.minimumBytes = minimumBytes;
    this.clock = clock;
    finishedBytes = new DecayingSum((double) TIME_CONSTANT.toNanos(), clock.read());
  }

  static BacklogLimit createUnlimited() {
    return new BacklogLimit(1L << 60, Ticker.systemTicker());
  }

  void recordFinishedBytes(long bytes) {
    finishedBytes.addValue((double) bytes, clock.read());
  }

  long getLimitBytes() {
    return minimumBytes + (long) finishedBytes.getSum(clock.read());
  }
}
