package io.wimbrel.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Passes short tasks to a thread pool in batches, so that they share a wake-up. Thread-safe. */
final class BatchingExecutor implements Executor {
  static final int BATCH_TASK_COUNT = 32;
  private static final long MAX_DELAY_MS = 2;

  private final Executor pool;
  private final ScheduledExecutorService timer;
  private final List<Runnable> tasks = new ArrayList<>();
  private boolean timerScheduled;

  BatchingExecutor(Executor pool, ScheduledExecutorService timer) {
    this.pool = pool;
    this.timer = timer;
  }

  /** The task must not throw, because that would skip the rest of its batch. */
  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == BATCH_TASK_COUNT) {
      submitBatch();
    } else if (!timerScheduled) {
      timerScheduled = true;
      var _ = timer.schedule(this::handleTimer, MAX_DELAY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void handleTimer() {
    timerScheduled = false;
    if (!tasks.isEmpty()) {
      submitBatch();
    }
  }

  private void submitBatch() {
    List<Runnable> batch = List.copyOf(tasks);
    tasks.clear();
    pool.execute(() -> batch.forEach(Runnable::run));
  }
}
