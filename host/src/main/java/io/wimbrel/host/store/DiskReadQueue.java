package io.wimbrel.host.store;

import static io.wimbrel.host.store.RankedQueue.MAINTENANCE_RANK;
import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs blocking disk reads in the order of a {@link RankedQueue}. Maintenance reads enter it one at
 * a time, so a write or a more urgent read waits for at most one of them. Thread-safe.
 */
public final class DiskReadQueue implements AutoCloseable {
  public static final int THREAD_COUNT = 4;

  private final RankedQueue<Runnable> reads = new RankedQueue<>();
  private final ExecutorService readThreads =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("piece-read"));
  private CompletableFuture<Void> lastMaintenanceRead = CompletableFuture.allOf();

  /** Schedules read. A lower rank is more urgent. */
  public void executeRead(int rank, Runnable read) {
    if (rank < MAINTENANCE_RANK) {
      enqueueRead(rank, read);
      return;
    }
    var completion = new CompletableFuture<Void>();
    Runnable task =
        () -> {
          try {
            read.run();
          } finally {
            completion.complete(null);
          }
        };
    var _ =
        replaceLastMaintenanceRead(completion).thenRun(() -> enqueueRead(MAINTENANCE_RANK, task));
  }

  /** Waits for the scheduled reads. */
  @Override
  public void close() {
    replaceLastMaintenanceRead(CompletableFuture.allOf()).join();
    readThreads.close();
  }

  private synchronized CompletableFuture<Void> replaceLastMaintenanceRead(
      CompletableFuture<Void> next) {
    CompletableFuture<Void> previous = lastMaintenanceRead;
    lastMaintenanceRead = next;
    return previous;
  }

  private void enqueueRead(int rank, Runnable read) {
    reads.addRequest(rank, read);
    readThreads.execute(() -> requireNonNull(reads.pollRequest(MAINTENANCE_RANK)).run());
  }
}
