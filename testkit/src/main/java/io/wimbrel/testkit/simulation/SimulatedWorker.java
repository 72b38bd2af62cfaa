package io.wimbrel.testkit.simulation;

import io.wimbrel.metadata.repair.RefusingHosts;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.worker.Worker;
import io.wimbrel.worker.WorkerEnvironment;
import io.wimbrel.worker.WorkerOperations;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs the production {@link Worker}. */
final class SimulatedWorker extends SimulatedProcess implements WorkerOperations {

  private final SimulatedCluster cluster;
  private final ChunkRepairer repairer;
  private Worker worker;

  SimulatedWorker(SimulatedCluster cluster, ChunkRepairer repairer) {
    super(cluster.time);
    this.cluster = cluster;
    this.repairer = repairer;
    worker = createWorker();
  }

  private Worker createWorker() {
    return new Worker(
        new WorkerEnvironment(cluster.config, this::getClockNanos, this, EventSink.DISABLED),
        time.getRandom().nextLong(),
        "worker");
  }

  @Override
  void resetState() {
    worker = createWorker();
  }

  @Override
  long runStep() {
    return worker.runStep();
  }

  @Override
  void updateView(SimulatedClusterGroup.View view) {
    worker.updateLease(view.lease());
    worker.updateHostCounts(cluster.hosts.getOnlineCount(), cluster.hosts.getOfflineCount());
  }

  @Override
  public void pollGrants(
      String schedulerAddress,
      PollGrantsRequest request,
      ResultCallback<PollGrantsResponse> callback) {
    SimulatedScheduler target = cluster.schedulers.get(Integer.parseInt(schedulerAddress));
    cluster.network.callProcess(
        this,
        target,
        POLL_TIMEOUT,
        responder -> target.getScheduler().pollGrants(request, responder),
        callback);
  }

  @Override
  public void beginRepairs(
      BeginRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
    SimulatedShard shard = cluster.shards.get(request.getShardId());
    cluster.network.callProcess(
        this,
        shard,
        BEGIN_TIMEOUT,
        responder -> responder.accept(shard.coordinator.beginRepairs(request, RefusingHosts.NONE)),
        callback);
  }

  @Override
  public void renewLeases(
      RenewLeasesRequest request, ResultCallback<RenewLeasesResponse> callback) {
    SimulatedShard shard = cluster.shards.get(request.getShardId());
    cluster.network.callProcess(
        this,
        shard,
        BEGIN_TIMEOUT,
        responder -> responder.accept(shard.coordinator.renewLeases(request)),
        callback);
  }

  @Override
  public void commitRepairs(
      CommitRepairsRequest request, ResultCallback<CommitRepairsResponse> callback) {
    SimulatedShard shard = cluster.shards.get(request.getShardId());
    cluster.network.callProcess(
        this,
        shard,
        COMMIT_TIMEOUT,
        responder ->
            shard.observeFailure(shard.coordinator.commitRepairs(request).thenAccept(responder)),
        callback);
  }

  /** The simulation has no garbage collection, and so no fence to postpone. */
  @Override
  public void renewEpochLease(EpochLease lease) {}

  @Override
  public Future<?> transferPieces(
      RepairRequest request,
      Consumer<RepairCommit> stageListener,
      ResultCallback<RepairResult> callback) {
    int incarnation = getIncarnation();
    CompletableFuture<RepairResult> transfer =
        repairer.repairChunk(
            request, commit -> submitInput(incarnation, 0, () -> stageListener.accept(commit)));
    var _ =
        transfer.whenComplete(
            (result, _) -> submitInput(incarnation, 0, () -> callback.handleResult(result)));
    return transfer;
  }

  @Override
  public long estimateDownloadNanos() {
    return repairer.estimateDownloadNanos();
  }

  @Override
  public long estimateMemoryBytes(RepairRequest request) {
    return repairer.estimateRepairMemoryBytes(request);
  }

  @Override
  public long estimateMaxMemoryBytes() {
    return repairer.estimateMaxRepairMemoryBytes();
  }
}
