package io.wimbrel.raft;

import io.wimbrel.protocol.node.PeriodicTask;
import java.time.Duration;

/**
 * Measures how late this process's timers fire, which shows that a hypervisor, a CPU quota or
 * another process withholds its processors. Thread-safe.
 */
final class TimerDelayMeter {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** The mean covers about 10 s. */
  private static final double SAMPLE_WEIGHT = 0.01;

  /** Its daemon thread runs until the process ends. */
  static final TimerDelayMeter INSTANCE = new TimerDelayMeter();

  private long sampledNanos = System.nanoTime();
  private volatile long meanDelayNanos;

  private TimerDelayMeter() {
    var _ = PeriodicTask.start("timer-delay", INTERVAL, this::takeSample);
  }

  Duration getMeanDelay() {
    return Duration.ofNanos(meanDelayNanos);
  }

  /** A sample is at most INTERVAL, so that one long pause does not make the process slow. */
  private void takeSample() {
    long nowNanos = System.nanoTime();
    long delayNanos =
        Math.clamp(nowNanos - sampledNanos - INTERVAL.toNanos(), 0, INTERVAL.toNanos());
    long previousNanos = meanDelayNanos;
    meanDelayNanos = previousNanos + (long) (SAMPLE_WEIGHT * (delayNanos - previousNanos));
    sampledNanos = nowNanos;
  }
}
