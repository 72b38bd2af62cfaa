package io.wimbrel.worker;

import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Groups finished transfers into one commit request per shard. */
final class CommitBatcher {
  private static final long PENDING_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /** Client requests to a shard wait while it applies a batch. */
  private static final int FULL_BATCH_SIZE = 768;

  /** Fewer unsent attempts than this always wait for their delay. */
  private static final int MIN_UNSENT_LIMIT = 128;

  /** The shard's answer to one attempt. */
  record CommitResult(int replacedPieceCount, int health, boolean blocked) {}

  private record Batch(
      long createdNanos,
      List<ResultCallback<CommitResult>> callbacks,
      CommitRepairsRequest.Builder request) {}

  private final Map<Integer, Batch> batchesByShard = new LinkedHashMap<>();
  private final Int2IntOpenHashMap pendingCountsByShard = new Int2IntOpenHashMap();
  private final WorkerOperations operations;
  private int unsentCount;

  CommitBatcher(WorkerOperations operations) {
    this.operations = operations;
  }

  void addAttempt(
      int shardId, AttemptReport attempt, ResultCallback<CommitResult> callback, long nowNanos) {
    Batch batch =
        batchesByShard.computeIfAbsent(
            shardId,
            _ ->
                new Batch(
                    nowNanos,
                    new ArrayList<>(),
                    CommitRepairsRequest.newBuilder().setShardId(shardId)));
    batch.callbacks().add(callback);
    batch.request().addAttempts(attempt);
    unsentCount++;
  }

  int getUnsentCount() {
    return unsentCount;
  }

  /**
   * A small batch waits longer while an earlier one is unanswered, so batches grow with load. The
   * largest batches leave early when unsent attempts hold half of the used slots.
   */
  void sendDueBatches(long nowNanos, int activeCount, long delayNanos) {
    for (Batch batch : List.copyOf(batchesByShard.values())) {
      int pendingCount = pendingCountsByShard.get(batch.request().getShardId());
      if (batch.callbacks().size() >= FULL_BATCH_SIZE
          || nowNanos - batch.createdNanos() >= delayNanos + PENDING_DELAY_NANOS * pendingCount) {
        sendBatch(batch);
      }
    }
    while (unsentCount >= Math.max(MIN_UNSENT_LIMIT, activeCount / 2)) {
      sendBatch(
          Collections.max(
              batchesByShard.values(), Comparator.comparingInt(batch -> batch.callbacks().size())));
    }
  }

  /** Sends renewal with the waiting attempts of its shard. Returns false if there are none. */
  boolean trySendRenewal(RenewLeasesRequest renewal) {
    Batch batch = batchesByShard.get(renewal.getShardId());
    if (batch != null) {
      batch.request().setRenewal(renewal);
      sendBatch(batch);
    }
    return batch != null;
  }

  private void sendBatch(Batch batch) {
    int shardId = batch.request().getShardId();
    batchesByShard.remove(shardId);
    unsentCount -= batch.callbacks().size();
    pendingCountsByShard.addTo(shardId, 1);
    operations.commitRepairs(
        batch.request().build(),
        response -> {
          pendingCountsByShard.addTo(shardId, -1);
          for (int i = 0; i < batch.callbacks().size(); i++) {
            batch
                .callbacks()
                .get(i)
                .handleResult(
                    response == null
                        ? null
                        : new CommitResult(
                            response.getReplacedPieceCounts(i),
                            response.getHealths(i),
                            i < response.getBlockedCount() && response.getBlocked(i)));
          }
        });
  }
}
