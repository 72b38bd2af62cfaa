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

  /**
   * The latest transfers count this many times more, so that an idle gateway reaches its rate soon.
   */
  private static final int RAMP_GAIN = 3;

  private static final Duration RAMP_TIME_CONSTANT = Duration.ofMillis(500);

  private final long minimumBytes;
  private final Ticker clock;
  private final DecayingSum finishedBytes;
  private final DecayingSum rampBytes;

  BacklogLimit(long minimumBytes, Ticker clock) {
    this.minimumBytes = minimumBytes;
    this.clock = clock;
    finishedBytes = new DecayingSum((double) TIME_CONSTANT.toNanos(), clock.read());
    rampBytes = new DecayingSum((double) RAMP_TIME_CONSTANT.toNanos(), clock.read());
  }

  static BacklogLimit createUnlimited() {
    return new BacklogLimit(1L << 60, Ticker.systemTicker());
  }

  void recordFinishedBytes(long bytes) {
    finishedBytes.addValue((double) bytes, clock.read());
    rampBytes.addValue((double) bytes, clock.read());
  }

  long getLimitBytes() {
    long nowNanos = clock.read();
    return minimumBytes
        + (long) (finishedBytes.getSum(nowNanos) + RAMP_GAIN * rampBytes.getSum(nowNanos));
  }
}
