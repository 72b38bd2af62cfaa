package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.rpc.Rpcs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Applies a blocking action to many items with bounded concurrency. */
final class ParallelTasks {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private ParallelTasks() {}

  /** Processes items, logs "label: N%" every 5 s, and stops at and rethrows the first failure. */
  static <T> void processItems(
      String label, List<T> items, int threadCount, Consumer<String> log, Consumer<T> action) {
    var nextIndex = new AtomicInteger();
    var nextLogNanos = new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL_NANOS);
    Runnable loop =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < items.size();
                index = nextIndex.getAndIncrement()) {
              long logNanos = nextLogNanos.get();
              if (System.nanoTime() - logNanos > 0
                  && nextLogNanos.compareAndSet(
                      logNanos, System.nanoTime() + PROGRESS_INTERVAL_NANOS)) {
                log.accept(label + ": " + 100L * index / items.size() + "%");
              }
              action.accept(items.get(index));
            }
          } finally {
            nextIndex.set(items.size());
          }
        };
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(loop, executor))
          .limit(threadCount)
          .toList()
          .forEach(Rpcs::await);
    }
  }
}
