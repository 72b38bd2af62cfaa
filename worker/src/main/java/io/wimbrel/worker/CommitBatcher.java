package io.wimbrel.worker;

import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.RepairAttempt;
import io.wimbrel.transfer.RepairResult;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Groups finished transfers into one commit request per shard. */
final class CommitBatcher {
  private static final long PENDING_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  private record Batch(
      long createdNanos, List<ActiveRepair> repairs, CommitRepairsRequest.Builder request) {}

  private final Map<Integer, Batch> batchesByShard = new LinkedHashMap<>();
  private final Int2IntOpenHashMap pendingCountsByShard = new Int2IntOpenHashMap();
  private final WorkerOperations operations;
  private final BiConsumer<List<ActiveRepair>, @Nullable CommitRepairsResponse> responseHandler;

  CommitBatcher(
      WorkerOperations operations,
      BiConsumer<List<ActiveRepair>, @Nullable CommitRepairsResponse> responseHandler) {
    this.operations = operations;
    this.responseHandler = responseHandler;
  }

  void addAttempt(ActiveRepair repair, RepairResult result, long nowNanos) {
    Batch batch =
        batchesByShard.computeIfAbsent(
            repair.grant.getShardId(),
            shardId ->
                new Batch(
                    nowNanos,
                    new ArrayList<>(),
                    CommitRepairsRequest.newBuilder().setShardId(shardId)));
    RepairResult.Outcome outcome = result.outcome();
    batch.repairs().add(repair);
    batch
        .request()
        .addAttempts(
            RepairAttempt.newBuilder()
                .setCommit(result.commit())
                .setBlocked(outcome == RepairResult.Outcome.BLOCKED)
                .setChecksumMismatch(outcome == RepairResult.Outcome.CHECKSUM_MISMATCH));
  }

  boolean hasUnsentAttempts() {
    return !batchesByShard.isEmpty();
  }

  /** A small batch waits longer while an earlier one is unanswered, so batches grow with load. */
  void sendDueBatches(long nowNanos, int activeCount, long activeBytes) {
    for (var iterator = batchesByShard.values().iterator(); iterator.hasNext(); ) {
      Batch batch = iterator.next();
      int shardId = batch.request().getShardId();
      long delayNanos =
          BatchLimits.computeDelayNanos(activeCount, activeBytes)
              + PENDING_DELAY_NANOS * pendingCountsByShard.get(shardId);
      if (batch.repairs().size() >= BatchLimits.computeFullSize(activeCount) / 2
          || nowNanos - batch.createdNanos() >= delayNanos) {
        iterator.remove();
        pendingCountsByShard.addTo(shardId, 1);
        operations.commitRepairs(
            batch.request().build(),
            response -> {
              pendingCountsByShard.addTo(shardId, -1);
              responseHandler.accept(batch.repairs(), response);
            });
      }
    }
  }
}
