package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Asks the shard leaders for their sizes. */
final class ShardSizes {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private ShardSizes() {}

  /** Returns the chunk count by shard id, without the shards that did not answer. */
  static Map<Integer, Long> fetchChunkCounts(NodeContext context) {
    Map<Integer, Long> chunkCounts = new ConcurrentHashMap<>();
    IntStream.range(0, context.config().shardCount())
        .mapToObj(shardId ->
            context
                .metadata()
                .callShard(
                    shardId,
                    ShardHealthServiceGrpc.getGetShardStatusMethod(),
                    ShardRequest.newBuilder().setShardId(shardId).build(),
                    TIMEOUT)
                .thenAccept(status ->
                    chunkCounts.put(
                        shardId,
                        status.getHealthHistogramList().stream().mapToLong(Long::longValue).sum()))
                .handle((_, error) -> error == null))
        .toList()
        .forEach(Rpcs::await);
    return chunkCounts;
  }
}
