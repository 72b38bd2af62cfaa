package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** On the cluster group's leader: commits the changes that {@link BalancePlanner} returns. */
public final class BalancePublisher {
  private static final Duration PLAN_INTERVAL = Duration.ofSeconds(2);

  private final NodeContext context;

  private BalancePublisher(NodeContext context) {
    this.context = context;
  }

  public static PeriodicTask start(
      NodeContext context, ClusterView view, BooleanSupplier isLeader) {
    var publisher = new BalancePublisher(context);
    return PeriodicTask.start(
        "balance-plan",
        PLAN_INTERVAL,
        () -> {
          ClusterSnapshot snapshot = view.getSnapshot();
          if (isLeader.getAsBoolean() && snapshot.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
            publisher.publishPlan(snapshot);
          }
        });
  }

  private void publishPlan(ClusterSnapshot snapshot) {
    List<HostChange> changes =
        new BalancePlanner(context.config())
            .planChanges(snapshot.getHosts(), this::fetchStripeBytes);
    if (!changes.isEmpty()) {
      Rpcs.await(
          context
              .metadata()
              .callCluster(
                  ClusterServiceGrpc.getUpdateHostsMethod(),
                  UpdateHostsRequest.newBuilder().addAllChanges(changes).build()));
    }
  }

  /** The hosts' own reports would count a moved piece twice, until its source has collected it. */
  private long fetchStripeBytes() {
    var calls =
        IntStream.range(0, context.metadata().getShardCount())
            .mapToObj(shardId ->
                context
                    .metadata()
                    .callShard(
                        shardId,
                        ShardHealthServiceGrpc.getGetShardStatusMethod(),
                        ShardRequest.newBuilder().setShardId(shardId).build()))
            .toList();
    return calls.stream().map(Rpcs::await).mapToLong(this::estimateStripeBytes).sum();
  }

  private long estimateStripeBytes(ShardStatus shard) {
    long chunkCount = shard.getHealthHistogramList().stream().mapToLong(Long::longValue).sum();
    if (chunkCount == 0) {
      return 0;
    }
    int meanLength = Math.toIntExact(Math.max(1, shard.getStoredBytes() / chunkCount));
    return chunkCount
        * ChunkCodes.getSealedBytes(
            ChunkRecord.newBuilder().setLength(meanLength), context.config().toErasureScheme());
  }
}
