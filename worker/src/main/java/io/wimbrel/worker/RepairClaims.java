package io.wimbrel.worker;

import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.RunningRecords;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the shards which slow repairs this worker runs. A new scheduler or shard leader grants
 * those chunks again, and the shard then lets the new grant wait instead of reading the record
 * again. It also postpones the fence that would reject the repair's commit.
 */
final class RepairClaims {
  private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Well below the 60 s that collection waits before its fence. */
  private static final long EPOCH_LEASE_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A worker with more repairs in progress has mostly earned the reads that a crash wastes. */
  private static final int MAX_RUNNING_RECORD_COUNT = 4 * ReadBudget.MIN_RUNNING_COUNT;

  /** In the order in which they began. */
  private final Set<ActiveRepair> repairs = new LinkedHashSet<>();

  private final Set<Integer> claimedShardIds = new HashSet<>();
  private final WorkerOperations operations;
  private final long workerId;
  private long renewedNanos;

  RepairClaims(WorkerOperations operations, long workerId, long nowNanos) {
    this.operations = operations;
    this.workerId = workerId;
    renewedNanos = nowNanos;
  }

  void addRepair(ActiveRepair repair) {
    repairs.add(repair);
  }

  void removeRepair(ActiveRepair repair) {
    repairs.remove(repair);
  }

  /** Returns the repairs that have begun and not ended. */
  Iterable<ActiveRepair> getRepairs() {
    return repairs;
  }

  RunningRecords createRunningRecords() {
    var records = RunningRecords.newBuilder();
    repairs.stream()
        .limit(MAX_RUNNING_RECORD_COUNT)
        .forEach(repair -> records.addRecords(repair.createReturnedRecord()));
    return records.build();
  }

  /** A lost renewal needs no retry: the next replaces it, and the shard expires old claims. */
  void runStep(long nowNanos) {
    if (nowNanos - renewedNanos < RENEWAL_INTERVAL_NANOS) {
      return;
    }
    renewedNanos = nowNanos;
    Map<Integer, BeginRepairsRequest.Builder> requests = new TreeMap<>();
    claimedShardIds.forEach(shardId -> requests.put(shardId, createRequest(shardId)));
    claimedShardIds.clear();
    Map<Integer, Long> epochsByShardId = new TreeMap<>();
    for (ActiveRepair repair : repairs) {
      // A claim outlasts its repair until the next renewal, which would delay fast second stages.
      if (nowNanos - repair.begunNanos < RENEWAL_INTERVAL_NANOS) {
        break;
      }
      int shardId = repair.grant.getShardId();
      if (nowNanos - repair.begunNanos >= EPOCH_LEASE_AGE_NANOS) {
        epochsByShardId.merge(shardId, repair.epoch, Math::min);
      }
      // A failed repair has no claim, so that it cannot keep the chunk from another worker.
      if (repair.failedAttemptCount == 0) {
        claimedShardIds.add(shardId);
        requests
            .computeIfAbsent(shardId, this::createRequest)
            .getClaimsBuilder()
            .addChunkIndexes(repair.grant.getChunkIndex());
      }
    }
    requests.values().forEach(request -> operations.beginRepairs(request.build(), _ -> {}));
    epochsByShardId.forEach((shardId, epoch) ->
        operations.renewEpochLease(
            EpochLease.newBuilder()
                .setShardId(shardId)
                .setWriterId(workerId)
                .setEpoch(epoch)
                .build()));
  }

  private BeginRepairsRequest.Builder createRequest(int shardId) {
    var request = BeginRepairsRequest.newBuilder().setShardId(shardId).setWorkerId(workerId);
    request.getClaimsBuilder().setShardId(shardId);
    return request;
  }
}
