package io.wimbrel.transfer;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.wimbrel.protocol.link.TaskTimer;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * The system clock of a data path. Long delays use a timing wheel, because a sorted queue of
 * thousands of them takes a lock and a wake-up for each.
 */
final class TransferTimer implements TaskTimer, AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MIN_WHEEL_DELAY_NANOS = 10 * TICK_NANOS;

  private final ThreadFactory threads =
      Thread.ofPlatform().name("transfer-timer-", 0).daemon().factory();
  private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, threads);
  private final TaskTimer preciseTimer = TaskTimer.createSystemTimer(executor);
  private final HashedWheelTimer wheel =
      new HashedWheelTimer(threads, TICK_NANOS, TimeUnit.NANOSECONDS);

  TransferTimer() {
    executor.setRemoveOnCancelPolicy(true);
  }

  @Override
  public long getTimeNanos() {
    return preciseTimer.getTimeNanos();
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    if (delayNanos < MIN_WHEEL_DELAY_NANOS) {
      return preciseTimer.scheduleTask(delayNanos, task);
    }
    try {
      Timeout timeout = wheel.newTimeout(_ -> task.run(), delayNanos, TimeUnit.NANOSECONDS);
      return timeout::cancel;
    } catch (IllegalStateException e) {
      // The timer is closed, which drops its tasks.
      return () -> {};
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    wheel.stop();
  }
}
