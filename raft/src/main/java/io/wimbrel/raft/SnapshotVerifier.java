package io.wimbrel.raft;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps corrupt state from reaching other replicas and backups. Thread-safe. */
final class SnapshotVerifier implements AutoCloseable {
  private static final int MAX_TRANSFER_COUNT = 32;

  /** Shorter than the timeout of a request for a snapshot's file. */
  private static final Duration MAX_REQUEST_DELAY = Duration.ofMillis(200);

  private interface Verification {
    void run() throws IOException;
  }

  private final StateMachineDriver<?> driver;
  private final Supplier<SnapshotReader> snapshotSource;
  private final LoadingCache<Long, CompletableFuture<Void>> resultsByReaderId;
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("raft-snapshot-verifier").daemon().factory());

  SnapshotVerifier(StateMachineDriver<?> driver, Supplier<SnapshotReader> snapshotSource) {
    this.driver = driver;
    this.snapshotSource = snapshotSource;
    resultsByReaderId =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_TRANSFER_COUNT)
            .build(CacheLoader.from(this::startVerification));
  }

  /** Verifies the latest snapshot on a new thread. */
  CompletableFuture<Void> startVerification() {
    return submitVerification(() -> {
      try (SnapshotReader reader = snapshotSource.get()) {
        SnapshotFiles.verifySnapshot(driver.getStateMachine(), reader);
      }
    });
  }

  /**
   * Verifies the applied state, as a temporary snapshot in directory. The state machine records
   * corruption; any other failure throws.
   */
  synchronized void verifyState(Path directory) {
    Rpcs.await(
        submitVerification(() -> {
          DurableFiles.deleteTree(directory);
          try {
            driver.getStateMachine().verifySnapshot(directory, driver.saveState(directory));
          } catch (IOException | RuntimeException e) {
            if (driver.getStateMachine().findCorruption().isEmpty()) {
              throw e;
            }
          } finally {
            DurableFiles.deleteTree(directory);
          }
        }));
  }

  /** Returns false until the transfer with readerId is verified, and throws if that has failed. */
  boolean awaitVerification(long readerId) {
    return Rpcs.await(
        resultsByReaderId
            .getUnchecked(readerId)
            .thenApply(_ -> true)
            .completeOnTimeout(false, MAX_REQUEST_DELAY.toMillis(), TimeUnit.MILLISECONDS));
  }

  /**
   * Awaits every verification, to which a snapshot that the next node deletes would seem corrupt.
   */
  @Override
  public void close() {
    executor.close();
  }

  private CompletableFuture<Void> submitVerification(Verification verification) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            verification.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }
}
