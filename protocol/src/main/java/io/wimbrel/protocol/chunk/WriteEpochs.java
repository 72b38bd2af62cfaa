package io.wimbrel.protocol.chunk;

import java.time.Duration;

/** The timing of write epochs, on which gateways and garbage collection must agree. */
public final class WriteEpochs {
  /** A write can start in an epoch for this long after the next epoch has begun. */
  public static final Duration CACHE_LIFETIME = Duration.ofSeconds(1);

  private WriteEpochs() {}

  /** Returns the time from an epoch's start to its fence that leaves grace to every write. */
  public static Duration computeFenceDelay(Duration grace) {
    return grace.plus(CACHE_LIFETIME);
  }
}
