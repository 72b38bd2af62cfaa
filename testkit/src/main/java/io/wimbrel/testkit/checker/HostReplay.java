package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTED;
import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.v1.HostCorruptionEnded;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostWiped;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Applies the hosts' acknowledgements and the injected faults to the model. */
final class HostReplay implements EventHandler {
  private final ClusterModel model;
  private final RunOutline outline;
  private final Findings findings;
  private final Map<Integer, List<HostModel>> hostsByProcessFaultId = new HashMap<>();

  HostReplay(ClusterModel model, RunOutline outline, Findings findings) {
    this.model = model;
    this.outline = outline;
    this.findings = findings;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case HostPiecesChanged changed -> changePieces(changed, event.timeNanos());
      case ScenarioHostsAdded added -> addHosts(added);
      case HostCorruptionEnded ended -> {
        int hostId = outline.hostIdsByDiskId.get(ended.getDiskId());
        updateAllCopies(copies -> copies.endCorruption(id -> id == hostId));
      }
      case HostWiped wiped -> {
        model.markInjected();
        HostModel host = model.getHost(outline.hostIdsByDiskId.get(wiped.getOldDiskId()));
        host.destroyed = true;
        recountChunks(List.of(host));
      }
      case ScenarioHostFault fault when getCountDelta(fault.getPhase()) != 0 ->
          applyHostFault(fault);
      case ScenarioProcessFault fault when getCountDelta(fault.getPhase()) != 0 ->
          applyProcessFault(fault);
      case ScenarioProcessFault fault
          when fault.getPhase() == SCENARIO_FAULT_PHASE_STARTED && fault.getDisk().equals("old") ->
          revertDisks(fault);
      default -> {}
    }
  }

  private void addHosts(ScenarioHostsAdded added) {
    added.getHostIdsList().forEach(id -> model.getHost(id).processName = added.getProcessName());
    for (int index = 0; index < added.getCapacitiesBytesCount(); index++) {
      model.getHost(added.getHostIds(index)).capacityBytes = added.getCapacitiesBytes(index);
    }
  }

  private void changePieces(HostPiecesChanged changed, long time) {
    boolean afterLoading = time > outline.loadingEnd;
    HostPiecesChanged.Change change = changed.getChange();
    if (change == HostPiecesChanged.Change.DROPPED
        || change == HostPiecesChanged.Change.CORRUPTED) {
      model.markInjected();
    }
    for (int index = 0; index < changed.getDiskIdsCount(); index++) {
      int hostId = outline.hostIdsByDiskId.get(changed.getDiskIds(index));
      if (hostId == 0) {
        findings.addViolation(
            Rule.COMPLETE_HISTORY,
            "disk %d has no HostsRegistered event",
            changed.getDiskIds(index));
        continue;
      }
      ChunkModel chunk =
          model.getShard(changed.getShardIds(index)).getChunk(changed.getChunkIds(index));
      int piece = changed.getPieceIndexes(index);
      chunk.firstWriteTime = Math.min(chunk.firstWriteTime, time);
      if (changed.getLengthsCount() > 0) {
        chunk.sealedPieceBytes = changed.getLengths(index);
      }
      HostModel host = model.getHost(hostId);
      host.usedBytes -= getUsedBytes(chunk, hostId, piece);
      switch (change) {
        case STORED -> chunk.copies.addCopy(hostId, piece, getEpoch(changed, index), afterLoading);
        case TRASHED, EXPIRED -> {
          // Collection is the cluster's own choice, so it excuses no failed read of a removed
          // chunk.
          if (chunk.committed || chunk.getHostId(piece) != hostId) {
            chunk.copies.updateFlags(hostId, piece, PieceCopies.TRASHED, 0);
          }
          if (change == HostPiecesChanged.Change.EXPIRED) {
            chunk.copies.updateFlags(hostId, piece, PieceCopies.EXPIRED, 0);
          }
        }
        case RESTORED -> chunk.copies.updateFlags(hostId, piece, 0, PieceCopies.TRASHED);
        case DROPPED -> chunk.copies.updateFlags(hostId, piece, PieceCopies.DROPPED, 0);
        case CORRUPTED -> chunk.copies.updateFlags(hostId, piece, PieceCopies.CORRUPTED, 0);
        default ->
            findings.addViolation(
                Rule.CONSISTENT_HISTORY, "a piece of %s has the change %s", chunk, change);
      }
      host.usedBytes += getUsedBytes(chunk, hostId, piece);
      if (!afterLoading) {
        host.loadedBytes = host.usedBytes;
      }
      if (chunk.getHostId(piece) == hostId) {
        model.updateChunk(chunk, () -> chunk.updateValidity(piece));
      }
    }
  }

  private static int getUsedBytes(ChunkModel chunk, int hostId, int piece) {
    return chunk.copies.usesSpace(hostId, piece) ? chunk.sealedPieceBytes : 0;
  }

  /** Returns 0 for a history of an earlier version, which recorded no epochs. */
  private static long getEpoch(HostPiecesChanged stored, int index) {
    return stored.getEpochsCount() == 0 ? 0 : stored.getEpochs(index);
  }

  private void applyHostFault(ScenarioHostFault fault) {
    if (fault.getEventIndex() >= 0) {
      model.markInjected();
    }
    int delta = getCountDelta(fault.getPhase());
    boolean permanent =
        requireNonNull(outline.hostFaults.get(fault.getFaultId())).end == Times.NEVER;
    List<HostModel> hosts = fault.getHostIdsList().stream().map(model::getHost).toList();
    for (HostModel host : hosts) {
      switch (fault.getAction()) {
        case "hosts_offline", "hosts_flap", "churn" -> {
          host.offlineFaultCount += delta;
          host.destroyed |= permanent;
        }
        case "hosts_wipe" -> host.destroyed = true;
        // No piece commits on an evading host, whose acknowledgements have an outdated boot id.
        case "hosts_full", "hosts_evade_audits" -> host.fullFaultCount += delta;
        case "hosts_slow" -> host.slowFaultCount += delta;
        case "hosts_corrupt" -> host.corruptionFaultCount += delta;
        default -> {}
      }
    }
    if (fault.getAction().equals("hosts_corrupt") && delta < 0) {
      // A host whose process is down when the corruption ends records no HostCorruptionEnded.
      var hostIds =
          IntOpenHashSet.toSet(
              hosts.stream()
                  .filter(host -> host.corruptionFaultCount == 0)
                  .mapToInt(host -> host.id));
      updateAllCopies(copies -> copies.endCorruption(hostIds::contains));
    }
    recountChunks(hosts);
  }

  private void applyProcessFault(ScenarioProcessFault fault) {
    List<HostModel> hosts =
        hostsByProcessFaultId.computeIfAbsent(
            fault.getFaultId(),
            _ ->
                model.listHosts().stream()
                    .filter(host -> fault.getProcessNamesList().contains(host.processName))
                    .toList());
    if (hosts.isEmpty() || !Reachability.blocksReads(fault)) {
      return;
    }
    if (fault.getEventIndex() >= 0) {
      model.markInjected();
    }
    int delta = getCountDelta(fault.getPhase());
    for (HostModel host : hosts) {
      host.readFaultCount += delta;
      host.processFaultCount += fault.getFromRolesCount() == 0 ? delta : 0;
      host.destroyed |= fault.getDisk().equals("empty");
    }
    recountChunks(hosts);
  }

  /** Call when the killed processes have stopped, so that their last writes are reverted too. */
  private void revertDisks(ScenarioProcessFault fault) {
    var hostIds = new IntOpenHashSet();
    for (HostModel host : hostsByProcessFaultId.getOrDefault(fault.getFaultId(), List.of())) {
      hostIds.add(host.id);
      host.usedBytes = host.loadedBytes;
    }
    if (!hostIds.isEmpty()) {
      model.markInjected();
      updateAllCopies(copies -> copies.revertDisks(hostIds::contains));
    }
  }

  /** The update returns whether it may have changed a copy. */
  private void updateAllCopies(Predicate<PieceCopies> update) {
    for (ShardModel shard : model.listShards()) {
      for (ChunkModel chunk : shard.chunksById.values()) {
        if (update.test(chunk.copies)) {
          model.updateChunk(chunk, () -> chunk.listPieces().forEach(chunk::updateValidity));
        }
      }
    }
  }

  private void recountChunks(List<HostModel> hosts) {
    model.recountChunks(hosts.stream().flatMap(host -> host.shardHosts.stream()).toList());
  }

  /** Returns how phase changes the number of active faults. */
  private static int getCountDelta(ScenarioFaultPhase phase) {
    return switch (phase) {
      case SCENARIO_FAULT_PHASE_STARTING -> 1;
      case SCENARIO_FAULT_PHASE_ENDED -> -1;
      default -> 0;
    };
  }
}
