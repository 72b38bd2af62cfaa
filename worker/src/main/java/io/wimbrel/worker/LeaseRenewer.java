package io.wimbrel.worker;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the shards which repairs this worker runs, so that no second attempt begins beside one, and
 * no collection fence rejects its commit. A lost renewal needs no retry: the next replaces it.
 */
final class LeaseRenewer {
  private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Well below the 60 s that collection waits before its fence. */
  private static final long EPOCH_LEASE_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private final WorkerOperations operations;
  private final CommitBatcher commits;
  private final long workerId;
  private Set<Integer> renewedShardIds = Set.of();
  private long renewedNanos;

  LeaseRenewer(WorkerOperations operations, CommitBatcher commits, long workerId, long nowNanos) {
    this.commits = commits;
    this.operations = operations;
    this.workerId = workerId;
    renewedNanos = nowNanos;
  }

  void runStep(Collection<ActiveRepair> repairs, long nowNanos) {
    if (nowNanos - renewedNanos < INTERVAL_NANOS) {
      return;
    }
    renewedNanos = nowNanos;
    Map<Integer, List<ActiveRepair>> repairsByShardId = new TreeMap<>();
    Map<Integer, Long> epochsByShardId = new TreeMap<>();
    for (ActiveRepair repair : repairs) {
      long ageNanos = repair.getState().writesPieces() ? nowNanos - repair.begunNanos : 0;
      int shardId = repair.grant.getShardId();
      if (ageNanos >= INTERVAL_NANOS && repair.leased) {
        repairsByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(repair);
      }
      if (ageNanos >= EPOCH_LEASE_AGE_NANOS) {
        epochsByShardId.merge(shardId, repair.getRequest().epoch(), Math::min);
      }
    }
    // An empty renewal ends a lease whose previous renewal arrived after its final report.
    Set<Integer> previousShardIds = renewedShardIds;
    renewedShardIds = Set.copyOf(repairsByShardId.keySet());
    previousShardIds.forEach(shardId -> repairsByShardId.putIfAbsent(shardId, List.of()));
    repairsByShardId.forEach(this::renewLeases);
    epochsByShardId.forEach((shardId, epoch) ->
        operations.renewEpochLease(
            EpochLease.newBuilder()
                .setShardId(shardId)
                .setWriterId(workerId)
                .setEpoch(epoch)
                .build()));
  }

  /** Also cancels the transfers of expired leases whose repairs another attempt has finished. */
  private void renewLeases(int shardId, List<ActiveRepair> repairs) {
    var request = RenewLeasesRequest.newBuilder().setShardId(shardId).setWorkerId(workerId);
    var expiredRepairs = new ArrayList<ActiveRepair>();
    for (ActiveRepair repair : repairs) {
      if (repair.getState() == RepairState.EXPIRED) {
        request.addExpiredIndexes(repair.grant.getChunkIndex());
        expiredRepairs.add(repair);
      } else {
        request
            .addChunkIndexes(repair.grant.getChunkIndex())
            .addChunkIds(repair.getRequest().record().getChunkId());
      }
    }
    if (expiredRepairs.isEmpty() && commits.trySendRenewal(request.build())) {
      return;
    }
    operations.renewLeases(
        request.build(),
        response -> {
          for (int i = 0; response != null && i < expiredRepairs.size(); i++) {
            if (response.getObsolete(i)
                && expiredRepairs.get(i).getState() == RepairState.EXPIRED) {
              requireNonNull(expiredRepairs.get(i).transfer).cancel(false);
            }
          }
        });
  }
}
