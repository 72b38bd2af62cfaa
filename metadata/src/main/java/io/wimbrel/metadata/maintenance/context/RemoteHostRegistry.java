package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.RestoreWindow;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostPieceEstimates;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches the cluster group and other shards by RPC. */
public record RemoteHostRegistry(ClusterView view, MetadataClient metadata)
    implements HostRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteHostRegistry.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** An advance waits for the next shipped segment. */
  private static final Duration WINDOW_TIMEOUT = Duration.ofMinutes(1);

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
  public Optional<Duration> limitRestoreWindow(@Nullable Duration maxLength) {
    if (getSnapshot().getFeatureLevel() < FeatureLevels.LEVEL_4) {
      return Optional.empty();
    }
    var request = RestoreWindow.newBuilder();
    if (maxLength != null) {
      request.setLengthMs(maxLength.toMillis());
    }
    return Rpcs.await(
        metadata
            .callCluster(
                BackupServiceGrpc.getLimitRestoreWindowMethod(), request.build(), WINDOW_TIMEOUT)
            .thenApply(window -> Optional.of(Duration.ofMillis(window.getLengthMs())))
            .exceptionally(error -> {
              LOG.warn("The trash of deleted files stays: {}", error.toString());
              return Optional.empty();
            }));
  }
}
