package io.wimbrel.metadata.maintenance;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostPieceEstimates;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.OldestBackup;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reaches the cluster group and other shards by RPC. */
record RemoteHostRegistry(ClusterView view, MetadataClient metadata, RpcTransport transport)
    implements HostRegistry {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  @Override
  public ClusterSnapshot getSnapshot() {
    return view.getSnapshot();
  }

  @Override
  public void updateHosts(List<HostChange> changes) {
    Rpcs.await(
        metadata.callCluster(
            ClusterServiceGrpc.getUpdateHostsMethod(),
            UpdateHostsRequest.newBuilder().addAllChanges(changes).build()));
  }

  @Override
  public CompletableFuture<Set<Integer>> listClearedHosts(int shardId) {
    return metadata
        .callShard(
            shardId,
            MaintenanceServiceGrpc.getListClearedHostsMethod(),
            ShardRequest.newBuilder().setShardId(shardId).build(),
            QUERY_TIMEOUT)
        .thenApply(hosts -> Set.copyOf(hosts.getHostIdsList()));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> estimateHostPieces(int shardId) {
    if (getSnapshot().getFeatureLevel() < FeatureLevels.LEVEL_3) {
      return CompletableFuture.completedFuture(Map.of());
    }
    return metadata
        .callShard(
            shardId,
            MaintenanceServiceGrpc.getEstimateHostPiecesMethod(),
            ShardRequest.newBuilder().setShardId(shardId).build(),
            QUERY_TIMEOUT)
        .thenApply(HostPieceEstimates::getCountsByHostIdMap);
  }

  @Override
  public BackupAges fetchBackupAges() {
    List<Endpoint> nodes = metadata.getPlacement().nodes();
    Collection<OldestBackup> answers =
        NodeResponses.callNodes(
                transport,
                nodes,
                MaintenanceServiceGrpc.getGetOldestBackupMethod(),
                Empty.getDefaultInstance(),
                QUERY_TIMEOUT)
            .responses()
            .values();
    return BackupAges.mergeAnswers(answers, nodes.size(), Instant.now());
  }

  @Override
  public CompletableFuture<List<Long>> fetchHealthHistogram(int shardId) {
    return metadata
        .callShard(
            shardId,
            ShardHealthServiceGrpc.getGetShardStatusMethod(),
            ShardRequest.newBuilder().setShardId(shardId).build(),
            QUERY_TIMEOUT)
        .thenApply(ShardStatus::getHealthHistogramList);
  }
}
