package io.wimbrel.testkit.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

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
  private boolean memoryFaulty;
  private Predicate<RepairRequest> failingRequests = _ -> false;
  private Duration minTransferDuration = Duration.ZERO;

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
      time.scheduleAction(
          minTransferDuration.toNanos() + time.drawDelayNanos(MAX_TRANSFER_MS),
          () -> future.complete(result));
    }
    return future;
  }

  /** While false, every transfer fails. */
  void setHostsReachable(boolean reachable) {
    hostsReachable = reachable;
  }

  /** While true, every rebuilt piece fails its checksum. */
  void setMemoryFaulty(boolean faulty) {
    memoryFaulty = faulty;
  }

  /** Makes the transfers that match filter fail. */
  void setFailingRequests(Predicate<RepairRequest> filter) {
    failingRequests = filter;
  }

  void setMinTransferDuration(Duration duration) {
    minTransferDuration = duration;
  }

  private RepairResult drawResult(RepairRequest request) {
    ChunkRecord record = request.record();
    RepairCommit.Builder commit = request.createCommit();
    if (memoryFaulty) {
      return new RepairResult(
          RepairResult.Outcome.CHECKSUM_MISMATCH, commit.build(), 0, 0, 0, 1, 0, 0);
    }
    if (!hostsReachable
        || failingRequests.test(request)
        || time.drawChance(cluster.getFaultProbability())) {
      return new RepairResult(RepairResult.Outcome.UPLOAD_FAILED, commit.build(), 0, 0, 0, 0, 1, 0);
    }
    long targetMask =
        RepairTargets.selectIndexes(
            request.admission(),
            cluster.config.totalPieces(),
            request.liveMask(),
            record.getUnreadableMask());
    int storedCount =
        time.drawChance(cluster.getFaultProbability())
            ? Long.signum(targetMask)
            : Long.bitCount(targetMask);
    commit.addAllReplacements(
        drawReplacements(request, targetMask).stream().limit(storedCount).toList());
    boolean complete = commit.getReplacementsCount() == Long.bitCount(targetMask);
    if (complete) {
      commit.addAllReplacements(RepairTargets.createReleases(request.admission(), targetMask));
    }
    RepairResult.Outcome incomplete =
        commit.getReplacementsCount() == 0
            ? RepairResult.Outcome.BLOCKED
            : RepairResult.Outcome.PARTIAL;
    return new RepairResult(
        complete ? RepairResult.Outcome.COMPLETE : incomplete,
        commit.build(),
        0,
        0,
        0,
        commit.getReplacementsCount(),
        0,
        0);
  }

  /** Gives hosts to the pieces that are not live first, as production placement does. */
  private List<PieceReplacement> drawReplacements(RepairRequest request, long targetMask) {
    var locations = new ChunkLocations(request.record());
    var usedHostIds = new HashSet<>(request.record().getHostIdsList());
    Multiset<Integer> providerIds = HashMultiset.create();
    for (int pieceIndex : PieceMasks.toIndexes(request.liveMask() & ~request.drainingMask())) {
      providerIds.add(cluster.hosts.getStatus(locations.getHostId(pieceIndex)).getProviderId());
    }
    Predicate<HostStatus> isEligible =
        host -> HostStatuses.acceptsPieces(host) && !usedHostIds.contains(host.getHostId());
    Predicate<HostStatus> isBelowCap =
        host ->
            host.getProviderId() == 0
                || providerIds.count(host.getProviderId()) < cluster.model.getProviderCap();
    var replacements = new ArrayList<PieceReplacement>();
    for (int pieceIndex :
        Ints.concat(
            PieceMasks.toIndexes(targetMask & ~request.liveMask()),
            PieceMasks.toIndexes(targetMask & request.liveMask()))) {
      int sourceHostId = locations.getHostId(pieceIndex);
      boolean misplaced =
          PieceMasks.containsIndex(request.liveMask(), pieceIndex)
              && !cluster.hosts.getStatus(sourceHostId).getDraining();
      List<Integer> hostIds = cluster.hosts.drawHosts(1, isEligible.and(isBelowCap));
      if (hostIds.isEmpty() && !misplaced) {
        hostIds = cluster.hosts.drawHosts(1, isEligible);
      }
      // As in production placement, a host overwrites its unreadable piece if no other is eligible.
      if (hostIds.isEmpty()
          && PieceMasks.containsIndex(request.record().getUnreadableMask(), pieceIndex)
          && HostStatuses.acceptsPieces(cluster.hosts.getStatus(sourceHostId))) {
        hostIds = List.of(sourceHostId);
      }
      for (int hostId : hostIds) {
        usedHostIds.add(hostId);
        providerIds.add(cluster.hosts.getStatus(hostId).getProviderId());
        replacements.add(
            PieceReplacement.newBuilder()
                .setPiece(SimulatedHosts.createPiece(pieceIndex, hostId))
                .setReplacedHostId(sourceHostId)
                .build());
      }
    }
    return replacements;
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    return ((long) cluster.config.workerMemoryMib() << 20) / slotCount;
  }
}
