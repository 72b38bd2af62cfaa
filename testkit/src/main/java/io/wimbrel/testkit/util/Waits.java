package io.wimbrel.testkit.util;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits on the monotonic clock. An interrupt throws IllegalStateException. */
public final class Waits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Waits() {}

  /** Polls condition, and throws an error with description if it is false until timeout. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "timed out after " + timeout.toSeconds() + " s waiting until " + description);
      }
      sleepFor(POLL_INTERVAL);
    }
  }

  /** Sleeps until System.nanoTime() reaches timeNanos. */
  public static void sleepUntil(long timeNanos) {
    sleepFor(Duration.ofNanos(Math.max(0, timeNanos - System.nanoTime())));
  }

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }
}
