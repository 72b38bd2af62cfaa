package io.wimbrel.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Shares ReadIndex rounds between readers. One round runs at a time, and serves the readers that
 * arrived before it began. Thread-safe.
 */
final class ReadIndexBatcher {
  private final Supplier<CompletableFuture<Void>> roundStarter;
  private final Executor executor;
  private List<CompletableFuture<Void>> waitingReaders = new ArrayList<>();
  private boolean roundRunning;

  ReadIndexBatcher(Supplier<CompletableFuture<Void>> roundStarter, Executor executor) {
    this.roundStarter = roundStarter;
    this.executor = executor;
  }

  CompletableFuture<Void> awaitNextRound() {
    var reader = new CompletableFuture<Void>();
    synchronized (this) {
      waitingReaders.add(reader);
      if (roundRunning) {
        return reader;
      }
      roundRunning = true;
    }
    startRound();
    return reader;
  }

  private void startRound() {
    List<CompletableFuture<Void>> readers;
    synchronized (this) {
      readers = waitingReaders;
      if (readers.isEmpty()) {
        roundRunning = false;
        return;
      }
      waitingReaders = new ArrayList<>();
    }
    var _ =
        roundStarter
            .get()
            .whenCompleteAsync(
                (_, error) -> {
                  startRound();

                  for (CompletableFuture<Void> reader : readers) {
                    if (error == null) {
                      reader.complete(null);
                    } else {
                      reader.completeExceptionally(error);
                    }
                  }
                },
                executor);
  }
}
