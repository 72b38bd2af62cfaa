package io.wimbrel.metadata.repair;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RecodingStatus;
import io.wimbrel.protocol.v1.RecodingStatusRequest;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Exposes the {@link RepairCoordinator} of each local shard replica over gRPC. */
public final class ShardRepairService extends ShardRepairServiceGrpc.ShardRepairServiceImplBase {
  private record Replica(RepairCoordinator coordinator, CommitMerger commits) {}

  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private final ClusterConfig config;
  private final CapacityCheck capacityCheck;
  private final ClusterView view;
  private final AlertRegistry alerts;
  private final HostClient hostClient;
  private final MasterKeyRing masterKeys;

  public ShardRepairService(
      ClusterConfig config,
      ClusterView view,
      AlertRegistry alerts,
      HostClient hostClient,
      MasterKeyRing masterKeys) {
    this.masterKeys = masterKeys;
    this.view = view;
    this.alerts = alerts;
    this.hostClient = hostClient;
    this.config = config;
    // A code has fewer than data_pieces spare indexes.
    capacityCheck =
        new CapacityCheck(
            config.toErasureScheme().getMaxPieces() + config.dataPieces(),
            hostId -> probeHost(hostId, CapacityCheck.PROBE_TIMEOUT));
  }

  private CompletableFuture<HostClient.ProbeResult> probeHost(int hostId, Duration timeout) {
    HostRecord host = view.getSnapshot().findHost(hostId);
    return host == null
        ? CompletableFuture.failedFuture(
            new NoSuchElementException("host " + hostId + " is not registered"))
        : hostClient.probeHost(host, timeout);
  }

  /** Returns the task that selects the shard's chunks to recode, which the caller must close. */
  public PeriodicTask addShard(Shard shard, RepairCoordinator.SourceChecker sourceChecker) {
    var coordinator = new RepairCoordinator(shard, config, System::nanoTime, alerts, sourceChecker);
    Executor intervalTimer =
        CompletableFuture.delayedExecutor(CommitMerger.INTERVAL_MS, TimeUnit.MILLISECONDS);
    replicas.put(
        shard.getShardId(),
        new Replica(coordinator, new CommitMerger(shard::commitRepairs, intervalTimer)));
    return coordinator.getRecoder().startSteps(view::getSnapshot);
  }

  public void removeShard(Shard shard) {
    replicas.remove(shard.getShardId());
  }

  @Override
  public void pollShard(PollShardRequest request, StreamObserver<PollShardResponse> observer) {
    sendResult(observer, () -> getCoordinator(request.getShardId()).pollShard(request));
  }

  @Override
  public void beginRepairs(
      BeginRepairsRequest request, StreamObserver<BeginRepairsResponse> observer) {
    sendResult(
        observer,
        () -> {
          RepairCoordinator coordinator = getCoordinator(request.getShardId());
          int[] hostIds =
              request.getChunkIndexesCount() == 0 ? new int[0] : coordinator.listHostsToCheck();
          return RepairKeys.addKeys(
              coordinator.beginRepairs(request, capacityCheck.findRefusingHosts(hostIds).join()),
              masterKeys);
        });
  }

  @Override
  public void commitRepairs(
      CommitRepairsRequest request, StreamObserver<CommitRepairsResponse> observer) {
    Rpcs.respond(
        observer,
        () -> {
          Replica replica = getReplica(request.getShardId());
          return replica.coordinator().commitRepairs(request, replica.commits()::commitRepairs);
        });
  }

  @Override
  public void renewLeases(
      RenewLeasesRequest request, StreamObserver<RenewLeasesResponse> observer) {
    sendResult(observer, () -> getCoordinator(request.getShardId()).renewLeases(request));
  }

  @Override
  public void getBlockedChunks(ChunkIndexes request, StreamObserver<ChunkIndexes> observer) {
    sendResult(observer, () -> getCoordinator(request.getShardId()).getBlockedChunks(request));
  }

  @Override
  public void getRecodingStatus(
      RecodingStatusRequest request, StreamObserver<RecodingStatus> observer) {
    sendResult(
        observer,
        () ->
            getCoordinator(request.getShardId())
                .getRecoder()
                .computeStatus(ErasureCodeName.parseName(request.getTarget())));
  }

  private RepairCoordinator getCoordinator(int shardId) {
    return getReplica(shardId).coordinator();
  }

  private Replica getReplica(int shardId) {
    Replica replica = replicas.get(shardId);
    if (replica == null) {
      throw Status.UNAVAILABLE
          .withDescription("this node has no replica of shard " + shardId)
          .asRuntimeException();
    }
    return replica;
  }

  private static <T> void sendResult(StreamObserver<T> observer, Supplier<T> handler) {
    Rpcs.respond(observer, () -> CompletableFuture.completedFuture(handler.get()));
  }
}
