package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RetryRepairsRequest;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.worker.Worker;
import io.wimbrel.worker.WorkerEnvironment;
import io.wimbrel.worker.WorkerOperations;
import java.util.Set;

/** Runs the production {@link Worker}, with transfers that move no bytes. */
final class SimulatedWorker extends SimulatedProcess implements WorkerOperations {
  private static final int MAX_TRANSFER_MS = 1000;

  private final SimulatedCluster cluster;
  private final int slotCount;
  private Worker worker;
  private boolean hostsReachable = true;

  SimulatedWorker(SimulatedCluster cluster, int slotCount) {
    super(cluster.time);
    this.cluster = cluster;
    this.slotCount = slotCount;
    worker = createWorker();
  }

  private Worker createWorker() {
    return new Worker(
        new WorkerEnvironment(cluster.config, this::getClockNanos, this, EventSink.DISABLED),
        time.getRandom().nextLong(),
        "worker");
  }

  /** While false, every transfer fails. */
  void setHostsReachable(boolean reachable) {
    hostsReachable = reachable;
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
    worker.updateHostCount(cluster.hosts.getOnlineCount());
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
        responder -> responder.accept(shard.coordinator.beginRepairs(request, Set.of())),
        callback);
  }

  @Override
  public void retryRepairs(
      RetryRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
    SimulatedShard shard = cluster.shards.get(request.getShardId());
    cluster.network.callProcess(
        this,
        shard,
        COMMIT_TIMEOUT,
        responder -> responder.accept(shard.coordinator.retryRepairs(request, _ -> true)),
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

  @Override
  public Runnable transferPieces(
      RepairRequest request, Runnable progressListener, ResultCallback<RepairResult> callback) {
    if (time.drawChance(cluster.getFaultProbability() / 10)) {
      // The transfer stalls until the worker cancels it.
      return () -> submitInput(getIncarnation(), 0, () -> callback.handleResult(null));
    }
    RepairResult result = drawResult(request);
    submitInput(
        getIncarnation(),
        time.drawDelayNanos(MAX_TRANSFER_MS),
        () -> callback.handleResult(result));
    return () -> {};
  }

  private RepairResult drawResult(RepairRequest request) {
    ChunkRecord record = request.record();
    var commit =
        RepairCommit.newBuilder()
            .setChunkIndex(request.chunkIndex())
            .setChunkId(record.getChunkId())
            .setEpoch(request.epoch());
    if (!hostsReachable || time.drawChance(cluster.getFaultProbability())) {
      return new RepairResult(RepairResult.Outcome.UPLOAD_FAILED, commit.build(), 0, 0, 0, 0, 1, 0);
    }
    long targetMask =
        cluster.config.toErasureScheme().getAllPiecesMask()
            & (~request.liveMask() | request.drainingMask());
    int storedCount =
        time.drawChance(cluster.getFaultProbability())
            ? Long.signum(targetMask)
            : Long.bitCount(targetMask);
    for (int hostId :
        cluster.hosts.drawHosts(
            storedCount,
            host ->
                HostStatuses.acceptsPieces(host)
                    && !record.getHostIdsList().contains(host.getHostId()))) {
      int pieceIndex = Long.numberOfTrailingZeros(targetMask);
      targetMask &= targetMask - 1;
      commit.addReplacements(
          PieceReplacement.newBuilder()
              .setPiece(SimulatedHosts.createPiece(pieceIndex, hostId))
              .setReplacedHostId(record.getHostIds(pieceIndex)));
    }
    RepairResult.Outcome incomplete =
        commit.getReplacementsCount() == 0
            ? RepairResult.Outcome.BLOCKED
            : RepairResult.Outcome.PARTIAL;
    return new RepairResult(
        targetMask == 0 ? RepairResult.Outcome.COMPLETE : incomplete,
        commit.build(),
        0,
        0,
        0,
        commit.getReplacementsCount(),
        0,
        0);
  }

  @Override
  public long estimateMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return ((long) cluster.config.workerMemoryMib() << 20) / slotCount;
  }
}
