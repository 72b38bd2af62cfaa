package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Runs tasks on virtual threads, and lets them wait for responses on a simulated clock. */
final class SimulatedTasks implements Executor {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A response that times out on the simulated clock. A task that waits for it counts as idle. */
  private final class StalledResponse extends CompletableFuture<Object> {
    final long timeoutNanos = timeNanos.get() + TimeUnit.SECONDS.toNanos(25);

    @Override
    public boolean cancel(boolean mayInterrupt) {
      stalledResponses.remove(this);
      return super.cancel(mayInterrupt);
    }
  }

  private final AtomicLong timeNanos;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final Queue<StalledResponse> stalledResponses = new ConcurrentLinkedQueue<>();

  /** A task's reads run in its own thread, and share one timeout as concurrent reads do. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<StalledResponse> taskResponse =
      ThreadLocal.withInitial(() -> {
        var response = new StalledResponse();
        stalledResponses.add(response);
        return response;
      });

  SimulatedTasks(AtomicLong timeNanos) {
    this.timeNanos = timeNanos;
  }

  static HostException createTimeout() {
    return new HostException(HostException.Code.TIMEOUT, "injected");
  }

  @Override
  public void execute(Runnable task) {
    taskCount.incrementAndGet();
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } finally {
        taskCount.decrementAndGet();
      }
    });
  }

  CompletableFuture<?> createStalledResponse() {
    return taskResponse.get();
  }

  /** Fails the stalled responses whose timeout is at or before nowNanos. */
  void expireResponses(long nowNanos) {
    while (!stalledResponses.isEmpty() && stalledResponses.element().timeoutNanos <= nowNanos) {
      stalledResponses.remove().completeExceptionally(createTimeout());
    }
  }

  void awaitIdleTasks() {
    long startNanos = System.nanoTime();
    while (taskCount.get() > stalledResponses.size()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(100_000);
    }
  }
}
