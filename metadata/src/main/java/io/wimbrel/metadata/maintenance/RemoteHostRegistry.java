package io.wimbrel.metadata.maintenance;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reaches the cluster group and other shards by RPC. */
record RemoteHostRegistry(ClusterView view, MetadataClient metadata) implements HostRegistry {
  @Override
  public ClusterSnapshot getSnapshot() {
    return view.getSnapshot();
  }

  @Override
  public void updateHost(HostChange change) {
    Rpcs.await(
        metadata.callCluster(
            ClusterServiceGrpc.getUpdateHostsMethod(),
            UpdateHostsRequest.newBuilder().addChanges(change).build()));
  }

  @Override
  public CompletableFuture<Long> countChunks(int shardId) {
    return metadata
        .callShard(
            shardId,
            ShardHealthServiceGrpc.getGetShardStatusMethod(),
            ShardRequest.newBuilder().setShardId(shardId).build(),
            Duration.ofSeconds(2))
        .thenApply(
            status -> status.getHealthHistogramList().stream().mapToLong(Long::longValue).sum());
  }
}
