package io.wimbrel.admin.query;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.ShardStatus;
import java.util.List;

/** Chunk counts summed over shards. {@link ClusterStatus} defines them. */
public record ChunkCounts(
    HealthHistogram histogram, long unavailableChunks, long unsafeChunks, long degradedChunks) {
  public static ChunkCounts sumShards(List<ShardStatus> shards, ClusterConfig config) {
    var histogram =
        HealthHistogram.sumHistograms(
            shards.stream().map(ShardStatus::getHealthHistogramList).toList(),
            config.totalPieces());
    HealthHistogram decodable = histogram;
    for (ShardStatus shard : shards) {
      decodable = decodable.subtractCounts(shard.getUndecodableChunksByHealthMap());
    }
    return new ChunkCounts(
        histogram,
        histogram.countChunks(0, config.totalPieces())
            - decodable.countChunks(config.dataPieces(), config.totalPieces()),
        decodable.countUnsafeChunks(config),
        decodable.countDegradedChunks(config));
  }
}
