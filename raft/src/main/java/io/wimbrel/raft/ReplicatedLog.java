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

  /**
   * On the leader of term, returns a System.nanoTime such that no proposal or ReadIndex that began
   * later succeeded in an earlier term. The current time is always such a bound.
   */
  default long getPredecessorEndNanos(long term) {
    return System.nanoTime();
  }
}
