package io.wimbrel.protocol.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action on its own daemon thread, first at once and then with a delay between runs. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Thread thread;
  private volatile boolean closed;

  private PeriodicTask(String name, Duration delay, Runnable action) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> runLoop(name, delay, action));
  }

  /** Starts the task. An exception from action is logged, and the next run proceeds. */
  public static PeriodicTask start(String name, Duration delay, Runnable action) {
    var task = new PeriodicTask(name, delay, action);
    task.thread.start();
    return task;
  }

  private void runLoop(String name, Duration delay, Runnable action) {
    while (!closed) {
      try {
        action.run();
      } catch (RuntimeException e) {
        if (closed) {
          return;
        }
        boolean rpcFailure = Status.fromThrowable(e).getCode() != Status.Code.UNKNOWN;
        LOGGER
            .atWarn()
            .setCause(rpcFailure ? null : e)
            .log("Task {} failed: {}", name, e.toString());
      }
      try {
        Thread.sleep(closed ? Duration.ZERO : delay);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
