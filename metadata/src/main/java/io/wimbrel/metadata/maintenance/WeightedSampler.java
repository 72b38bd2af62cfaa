package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Draws a host's audit samples from the shards that this node leads. Shards get samples in
 * proportion to their chunk counts, so the cluster's total does not depend on the number of shards
 * or nodes. Not thread-safe.
 */
final class WeightedSampler {
  static final int SAMPLES_PER_VISIT = 9;

  private record ShardSamples(
      AuditSampler sampler, double samplesPerVisit, double samplesPerReturn) {}

  private final MaintenanceContext context;
  private List<Shard> sampledShards = List.of();
  private List<ShardSamples> samples = List.of();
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
    // An unreachable shard counts as empty, which only adds samples.
    long totalChunkCount =
        ledChunkCount
            + context.listOtherShardIds(ledShards).stream()
                .map(shardId -> context.cluster().countChunks(shardId).exceptionally(_ -> 0L))
                .toList()
                .stream()
                .mapToLong(Rpcs::await)
                .sum();
    int hostCount = context.cluster().listReachableHosts().size();
    List<ShardSamples> drawn = new ArrayList<>();
    for (Shard shard : ledShards) {
      double sampleCount =
          SAMPLES_PER_VISIT
              * Math.min(1, shard.countChunks() / (double) Math.max(1, totalChunkCount));
      double returnSampleCount =
          SAMPLES_PER_VISIT
              * Math.min(1, shard.countChunks() / (double) Math.max(1, ledChunkCount));
      var sampler =
          new AuditSampler(
              shard, hostCount, (int) Math.ceil(returnSampleCount), context.config().totalPieces());
      drawn.add(new ShardSamples(sampler, sampleCount, returnSampleCount));
    }
    samples = drawn;
    sampledShards = ledShards;
    sampledChunkCount = ledChunkCount;
    sampleTimeNanos = nowNanos;
  }

  /** Each node judges a return by its own samples alone, so it then draws a whole visit's. */
  List<PieceLocation> drawSamples(HostRecord host, boolean returned) {
    List<PieceLocation> pieces = new ArrayList<>();
    double remainder = ThreadLocalRandom.current().nextDouble();
    for (ShardSamples shard : samples) {
      remainder += returned ? shard.samplesPerReturn : shard.samplesPerVisit;
      int count = (int) remainder;
      remainder -= count;
      if (count > 0) {
        pieces.addAll(shard.sampler.drawSamples(host, count));
      }
    }
    return pieces;
  }
}
