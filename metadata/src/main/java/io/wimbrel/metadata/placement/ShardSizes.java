package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ShardStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks the shard leaders for their sizes. */
final class ShardSizes {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private ShardSizes() {}

  /** Returns the chunk count by shard id, without the shards that did not answer. */
  static Map<Integer, Long> fetchChunkCounts(NodeContext context) {
    Map<Integer, Long> chunkCounts = new HashMap<>();
    List<CompletableFuture<ShardStatus>> calls = context.metadata().fetchShardStatuses(TIMEOUT);
    for (int shardId = 0; shardId < calls.size(); shardId++) {
      ShardStatus status = Rpcs.await(calls.get(shardId).exceptionally(_ -> null));
      if (status != null) {
        chunkCounts.put(
            shardId, status.getHealthHistogramList().stream().mapToLong(Long::longValue).sum());
      }
    }
    return chunkCounts;
  }
}
