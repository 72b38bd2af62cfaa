package io.wimbrel.raft;

import java.util.concurrent.CompletableFuture;

/**
 * One replica of a Raft group. Thread-safe. Futures fail with gRPC status UNAVAILABLE when this
 * replica is not the leader; a failed proposal may still commit.
 *
 * @param <R> the result of a command
 */
public interface ReplicatedLog<R> {
  /** Completes after a majority has synced the command and this replica has applied it. */
  CompletableFuture<R> proposeCommand(byte[] command);

  /**
   * Completes once local state includes every write acknowledged before the call (ReadIndex).
   * Concurrent callers' callbacks share a thread, so they must not scan or wait.
   */
  CompletableFuture<Void> awaitReadIndex();

  boolean isLeader();
}
