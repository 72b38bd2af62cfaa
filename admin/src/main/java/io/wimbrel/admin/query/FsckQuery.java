package io.wimbrel.admin.query;

import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Has every shard compare its cached health and its host piece index with its chunk table. */
public final class FsckQuery {
  /** Totals over all shards. */
  public record Result(
      long chunks,
      long files,
      long directories,
      long mismatchCount,
      List<String> mismatchSamples) {}

  private FsckQuery() {}

  public static Result checkCluster(ClusterAccess access) {
    List<ShardCheck> checks =
        access.runJobOnAllShards(
            ShardHealthServiceGrpc.getCheckShardMethod(),
            ClusterAccess::createShardRequest,
            Duration.ofHours(3));
    return new Result(
        checks.stream().mapToLong(ShardCheck::getChunkCount).sum(),
        checks.stream().mapToLong(ShardCheck::getFileCount).sum(),
        checks.stream().mapToLong(ShardCheck::getDirectoryCount).sum(),
        checks.stream().mapToLong(ShardCheck::getMismatchCount).sum(),
        IntStream.range(0, checks.size())
            .boxed()
            .flatMap(shardId ->
                checks.get(shardId).getMismatchSamplesList().stream()
                    .map(sample -> "shard " + shardId + ": " + sample))
            .toList());
  }
}
