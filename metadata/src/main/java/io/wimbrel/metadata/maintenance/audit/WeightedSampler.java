package io.wimbrel.metadata.maintenance.audit;

import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Draws a host's audit samples from the shards that this node leads. Shards get samples in
 * proportion to their pieces on that host, so the cluster's total does not depend on the number of
 * shards or nodes. Not thread-safe.
 */
public final class WeightedSampler {
  public static final int SAMPLES_PER_VISIT = 9;

  private final MaintenanceContext context;
  private List<Shard> sampledShards = List.of();
  private volatile Map<Integer, AuditSampler> samplersByShardId = Map.of();
  private final Map<Integer, Long> otherPieceCountsByHostId = new HashMap<>();
  private long sampledChunkCount;
  private long sampleTimeNanos;

  WeightedSampler(MaintenanceContext context) {
    this.context = context;
  }

  /** Draws again in a new round, after a leader change, or when the shards have grown by half. */
  void updateSamples(List<Shard> ledShards, long nowNanos) {
    long ledChunkCount = ledShards.stream().mapToLong(Shard::countChunks).sum();
    if (ledShards.equals(sampledShards)
        && ledChunkCount <= sampledChunkCount * 1.5
        && nowNanos - sampleTimeNanos < HostAudit.ROUND_DURATION.toNanos()) {
      return;
    }
    fetchOtherPieceCounts(ledShards);
    int hostCount = context.cluster().listReachableHosts().size();
    Map<Integer, AuditSampler> samplers = new HashMap<>();
    for (Shard shard : ledShards) {
      double share = Math.min(1, shard.countChunks() / (double) Math.max(1, ledChunkCount));
      int sampleCount = (int) Math.ceil(SAMPLES_PER_VISIT * share);
      samplers.put(
          shard.getShardId(),
          new AuditSampler(shard, hostCount, sampleCount, context.config().totalPieces()));
    }
    samplersByShardId = samplers;
    sampledShards = ledShards;
    sampledChunkCount = ledChunkCount;
    sampleTimeNanos = nowNanos;
  }

  /** Each node judges a return by its own samples alone, so it then draws a whole visit's. */
  List<PieceLocation> drawSamples(HostRecord host, boolean returned) {
    int hostId = host.getStatus().getHostId();
    List<AuditSampler> samplers = List.copyOf(samplersByShardId.values());
    long[] pieceCounts =
        samplers.stream().mapToLong(sampler -> sampler.estimatePieceCount(hostId)).toArray();
    long otherCount = returned ? 0 : otherPieceCountsByHostId.getOrDefault(hostId, 0L);
    double totalCount = (double) Math.max(1, Arrays.stream(pieceCounts).sum() + otherCount);
    List<PieceLocation> pieces = new ArrayList<>();
    double remainder = ThreadLocalRandom.current().nextDouble();
    for (int index = 0; index < pieceCounts.length; index++) {
      remainder += SAMPLES_PER_VISIT * (pieceCounts[index] / totalCount);
      int count = (int) remainder;
      remainder -= count;
      if (count > 0) {
        pieces.addAll(samplers.get(index).drawSamples(host, count));
      }
    }
    return pieces;
  }

  /** Returns the estimates by host id that other nodes need for their shares. Thread-safe. */
  Map<Integer, Long> getPieceEstimates(Shard shard) {
    AuditSampler sampler = samplersByShardId.get(shard.getShardId());
    return sampler == null ? Map.of() : sampler.getPieceEstimates();
  }

  private void fetchOtherPieceCounts(List<Shard> ledShards) {
    // An unreachable shard counts as empty, which only adds samples.
    List<CompletableFuture<Map<Integer, Long>>> responses =
        context.listOtherShardIds(ledShards).stream()
            .map(shardId ->
                context.cluster().estimateHostPieces(shardId).exceptionally(_ -> Map.of()))
            .toList();
    otherPieceCountsByHostId.clear();
    for (var response : responses) {
      Rpcs.await(response)
          .forEach((hostId, count) -> otherPieceCountsByHostId.merge(hostId, count, Long::sum));
    }
  }
}
