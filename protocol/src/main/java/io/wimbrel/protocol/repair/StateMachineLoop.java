package io.wimbrel.protocol.repair;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a single-threaded state machine: every pending input, then one step. Inputs that arrive
 * during a step share the next one, which batches the state machine's requests under load.
 */
public final class StateMachineLoop implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineLoop.class);
  private static final int MAX_INPUTS_PER_STEP = 1024;

  private final LinkedTransferQueue<Runnable> inputs = new LinkedTransferQueue<>();
  private volatile @Nullable Thread thread;
  private volatile boolean closed;

  /**
   * Starts the loop's thread.
   *
   * @param step returns the nanoseconds after which it must run again if no input arrives
   * @param reset replaces the state machine after an exception, which may have left it inconsistent
   */
  public void startLoop(String name, LongSupplier step, Runnable reset) {
    thread = Thread.ofPlatform().name(name).daemon().start(() -> runLoop(step, reset));
  }

  /** Runs input on the loop's thread. */
  public void submitInput(Runnable input) {
    if (!closed) {
      inputs.add(input);
    }
  }

  /** Evaluates query on the loop's thread. */
  public <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
    return CompletableFuture.supplyAsync(query, this::submitInput);
  }

  /** Passes the result of future to callback on the loop's thread. */
  public <R> void forwardResult(CompletableFuture<R> future, ResultCallback<R> callback) {
    var _ =
        future.whenComplete((result, error) -> {
          if (error != null && !future.isCancelled() && !closed) {
            logFailure(error);
          }
          submitInput(() -> callback.handleResult(result));
        });
  }

  private static void logFailure(Throwable error) {
    switch (Rpcs.getStatus(error).getCode()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED ->
          LOGGER.debug("Call failed: {}", error.toString());
      default -> LOGGER.warn("Call failed unexpectedly", error);
    }
  }

  private void runLoop(LongSupplier step, Runnable reset) {
    while (!closed) {
      try {
        Runnable input = inputs.poll(step.getAsLong(), TimeUnit.NANOSECONDS);
        for (int inputCount = 1; input != null; inputCount++) {
          input.run();
          input = inputCount < MAX_INPUTS_PER_STEP ? inputs.poll() : null;
        }
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        LOGGER.error("State machine failed; restarting it with empty state", e);
        reset.run();
        Uninterruptibles.sleepUninterruptibly(100, TimeUnit.MILLISECONDS);
      }
    }
  }

  /** Stops the thread and waits for it. Afterwards the caller may use the state machine. */
  @Override
  public void close() {
    closed = true;
    inputs.add(() -> {});
    Thread started = thread;
    if (started != null) {
      Uninterruptibles.joinUninterruptibly(started);
    }
  }
}
