package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.testkit.util.Waits;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The clock and the concurrent tasks of a run. Times are seconds since the end of loading. */
final class Timeline {
  private final long startNanos = System.nanoTime();
  private final double durationSeconds;
  private final Consumer<String> log;
  private final List<String> errors;
  private final Queue<CompletableFuture<Void>> tasks = new ConcurrentLinkedQueue<>();
  private final List<FaultInterval> faults = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextFaultId = new AtomicInteger(1);

  /** An injected fault, as the report lists it. */
  record FaultInterval(String action, String target, double startS, @Nullable Double durationS) {}

  /** Starts the clock. Failures of tasks are added to errors, which must be thread-safe. */
  Timeline(double durationSeconds, Consumer<String> log, List<String> errors) {
    this.durationSeconds = durationSeconds;
    this.log = log;
    this.errors = errors;
  }

  double getTimeSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  double getDurationSeconds() {
    return durationSeconds;
  }

  /** Returns the time at which faults that outlast the run are ended. */
  double getRecoveryTimeSeconds() {
    return durationSeconds + 0.5;
  }

  boolean hasEnded() {
    return getTimeSeconds() >= durationSeconds;
  }

  void sleepUntil(double timeSeconds) {
    Waits.sleepUntil(startNanos + (long) (timeSeconds * 1e9));
  }

  /**
   * Starts a task that calls action with the scheduled time of each arrival of a Poisson process.
   */
  void startArrivals(
      String name, double ratePerSecond, RandomGenerator random, DoubleConsumer action) {
    startTask(
        name,
        () -> {
          for (double time = random.nextExponential() / ratePerSecond;
              time < durationSeconds;
              time += random.nextExponential() / ratePerSecond) {
            sleepUntil(time);
            action.accept(time);
          }
        });
  }

  void startTask(String name, Runnable task) {
    tasks.add(
        CompletableFuture.runAsync(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                errors.add(name + " failed: " + e);
                logMessage(name + " failed: " + e);
              }
            },
            Thread::startVirtualThread));
  }

  int allocateFaultId() {
    return nextFaultId.getAndIncrement();
  }

  void reportFault(ScenarioEvent event, String target, double startSeconds) {
    faults.add(
        new FaultInterval(event.action().toString(), target, startSeconds, event.durationS()));
    logMessage(
        event.action()
            + ": "
            + target
            + (event.durationS() == null ? "" : " for " + event.durationS() + " s"));
  }

  List<FaultInterval> listFaults() {
    return List.copyOf(faults);
  }

  void logMessage(String message) {
    log.accept(String.format(Locale.ROOT, "%6.1f s  %s", getTimeSeconds(), message));
  }

  /** Waits for every task, including those that tasks start meanwhile. */
  void awaitTasks() {
    for (CompletableFuture<Void> task = tasks.poll(); task != null; task = tasks.poll()) {
      Rpcs.await(task);
    }
  }
}
