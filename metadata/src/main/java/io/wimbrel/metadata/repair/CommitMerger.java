package io.wimbrel.metadata.repair;

import io.wimbrel.metadata.shard.Shard.RepairResult;
import io.wimbrel.protocol.v1.RepairCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Merges the commits of all workers into one command per interval, because every log entry costs
 * each replica a message and a sync. The first commit after an idle interval does not wait, and
 * neither does a batch that is large enough by itself. Thread-safe.
 */
final class CommitMerger {
  static final int INTERVAL_MS = 50;
  static final int FULL_BATCH_SIZE = 256;

  private record Batch(List<RepairCommit> commits, CompletableFuture<List<RepairResult>> results) {
    Batch() {
      this(new ArrayList<>(), new CompletableFuture<>());
    }
  }

  private final Function<List<RepairCommit>, CompletableFuture<List<RepairResult>>> committer;
  private final Executor intervalTimer;
  private Batch batch = new Batch();
  private boolean intervalRunning;

  /** The intervalTimer runs each task after INTERVAL_MS. */
  CommitMerger(
      Function<List<RepairCommit>, CompletableFuture<List<RepairResult>>> committer,
      Executor intervalTimer) {
    this.committer = committer;
    this.intervalTimer = intervalTimer;
  }

  CompletableFuture<List<RepairResult>> commitRepairs(List<RepairCommit> commits) {
    Batch joined;
    int offset;
    boolean idle;
    boolean due;
    synchronized (this) {
      joined = batch;
      offset = joined.commits().size();
      joined.commits().addAll(commits);
      idle = !intervalRunning;
      intervalRunning = true;
      due = idle || joined.commits().size() >= FULL_BATCH_SIZE;
      batch = due ? new Batch() : joined;
    }
    if (idle) {
      intervalTimer.execute(this::endInterval);
    }
    if (due) {
      sendBatch(joined);
    }
    return joined.results().thenApply(results -> results.subList(offset, offset + commits.size()));
  }

  private void endInterval() {
    Batch ended;
    synchronized (this) {
      ended = batch;
      batch = new Batch();
      intervalRunning = !ended.commits().isEmpty();
    }
    if (!ended.commits().isEmpty()) {
      intervalTimer.execute(this::endInterval);
      sendBatch(ended);
    }
  }

  private void sendBatch(Batch due) {
    var _ =
        CompletableFuture.completedFuture(due.commits())
            .thenCompose(committer)
            .whenComplete((results, failure) -> {
              if (failure == null) {
                due.results().complete(results);
              } else {
                due.results().completeExceptionally(failure);
              }
            });
  }
}
