package io.wimbrel.protocol.link;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A monotonic clock with delayed tasks. A simulation supplies a virtual one. */
public interface TaskTimer {
  long getTimeNanos();

  /** Runs task, which must not block, after delayNanos. Returns an action that cancels it. */
  Runnable scheduleTask(long delayNanos, Runnable task);

  /** Returns the system clock. Tasks run on executor, and are dropped once it is shut down. */
  static TaskTimer createSystemTimer(ScheduledExecutorService executor) {
    return new TaskTimer() {
      @Override
      public long getTimeNanos() {
        return System.nanoTime();
      }

      @Override
      public Runnable scheduleTask(long delayNanos, Runnable task) {
        try {
          ScheduledFuture<?> future = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
          return () -> future.cancel(false);
        } catch (RejectedExecutionException e) {
          return () -> {};
        }
      }
    };
  }
}
