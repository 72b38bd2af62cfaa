package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Repairs that move no bytes, take a random time, and fail with the cluster's fault probability.
 */
final class RandomRepairer implements ChunkRepairer {
  private static final int MAX_TRANSFER_MS = 1000;
  private static final Duration STALL_DURATION = Duration.ofSeconds(25);

  private final SimulatedCluster cluster;
  private final VirtualTime time;
  private final int slotCount;
  private boolean hostsReachable = true;

  RandomRepairer(SimulatedCluster cluster, int slotCount) {
    this.cluster = cluster;
    this.slotCount = slotCount;
    time = cluster.time;
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    var future = new CompletableFuture<RepairResult>();
    if (time.drawChance(cluster.getFaultProbability() / 10)) {
      time.scheduleAction(STALL_DURATION.toNanos(), () -> future.cancel(false));
    } else {
      RepairResult result = drawResult(request);
      time.scheduleAction(time.drawDelayNanos(MAX_TRANSFER_MS), () -> future.complete(result));
    }
    return future;
  }

  /** While false, every transfer fails. */
  void setHostsReachable(boolean reachable) {
    hostsReachable = reachable;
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
  public long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return ((long) cluster.config.workerMemoryMib() << 20) / slotCount;
  }
}
