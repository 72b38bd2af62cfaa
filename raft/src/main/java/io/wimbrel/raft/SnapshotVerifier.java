package io.wimbrel.raft;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps corrupt state from reaching other replicas and backups. Thread-safe. */
final class SnapshotVerifier {
  private static final int MAX_TRANSFER_COUNT = 32;

  /** Shorter than the timeout of a request for a snapshot's file. */
  private static final Duration MAX_REQUEST_DELAY = Duration.ofMillis(200);

  private final ReplicatedStateMachine<?> stateMachine;
  private final Supplier<SnapshotReader> snapshotSource;
  private final LoadingCache<Long, CompletableFuture<Void>> resultsByReaderId;

  SnapshotVerifier(
      ReplicatedStateMachine<?> stateMachine, Supplier<SnapshotReader> snapshotSource) {
    this.stateMachine = stateMachine;
    this.snapshotSource = snapshotSource;
    resultsByReaderId =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_TRANSFER_COUNT)
            .build(CacheLoader.from(this::startVerification));
  }

  /** Verifies the latest snapshot on a new thread. */
  CompletableFuture<Void> startVerification() {
    return CompletableFuture.runAsync(
        () -> {
          try (SnapshotReader reader = snapshotSource.get()) {
            SnapshotFiles.verifySnapshot(stateMachine, reader);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().name("raft-snapshot-verifier").daemon()::start);
  }

  /** Returns false until the transfer with readerId is verified, and throws if that has failed. */
  boolean awaitVerification(long readerId) {
    return Rpcs.await(
        resultsByReaderId
            .getUnchecked(readerId)
            .thenApply(_ -> true)
            .completeOnTimeout(false, MAX_REQUEST_DELAY.toMillis(), TimeUnit.MILLISECONDS));
  }
}
