package io.wimbrel.transfer;

import io.wimbrel.protocol.link.Priority;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Encodes and decodes chunks, one per processor at a time, the most urgent first. */
final class CodingThreads implements AutoCloseable {
  private record Task(int rank, long sequence, Runnable action)
      implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(Task other) {
      return rank == other.rank ? Long.compare(sequence, other.sequence) : rank - other.rank;
    }
  }

  private final AtomicLong taskCount = new AtomicLong();
  private final ExecutorService threads;

  CodingThreads() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("transfer-coding-", 0).daemon().factory());
  }

  Executor getExecutor(Priority priority) {
    return action ->
        threads.execute(new Task(priority.getRank(), taskCount.incrementAndGet(), action));
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
