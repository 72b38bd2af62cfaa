package io.wimbrel.health;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Runs the long passes of all shards in this process on one thread per core. More threads would
 * evict each other's cached pages and delay the JIT compiler.
 */
final class ParallelTasks {
  static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  private static final ThreadGroup THREAD_GROUP = new ThreadGroup("health-update");
  private static final Executor EXECUTOR =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          Thread.ofPlatform().group(THREAD_GROUP).daemon().name("health-update-", 0).factory());

  private ParallelTasks() {}

  /** Returns whether the current thread is in the pool, whose threads are never interrupted. */
  static boolean isPoolThread() {
    return THREAD_GROUP.equals(Thread.currentThread().getThreadGroup());
  }

  /**
   * Returns the result of task for each input. It returns, or throws a task's exception, only after
   * all calls have ended. A task must not call this method.
   */
  static <T, R> List<R> mapInputs(List<T> inputs, Function<T, R> task) {
    List<CompletableFuture<R>> futures =
        inputs.stream()
            .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), EXECUTOR))
            .toList();
    try {
      CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Calls task with each index below taskCount, like {@link #mapInputs}. */
  static void runTasks(int taskCount, IntConsumer task) {
    mapInputs(
        IntStream.range(0, taskCount).boxed().toList(),
        index -> {
          task.accept(index);
          return index;
        });
  }
}
