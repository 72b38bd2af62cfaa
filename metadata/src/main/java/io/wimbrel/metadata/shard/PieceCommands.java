package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.CommitRepairs;
import io.wimbrel.metadata.shard.v1.UpdateHostStatuses;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The commands that change which pieces are live: repairs, piece reports and host events. */
final class PieceCommands {
  private final ApplyContext context;
  private final ChunkTable chunks;

  /** Replacements not yet traced; consecutive ones share one change. */
  private List<ShardChanges.Replacement> untracedReplacements = new ArrayList<>();

  PieceCommands(ApplyContext context, ChunkTable chunks) {
    this.context = context;
    this.chunks = chunks;
  }

  /**
   * Reads each distinct chunk once, unless its repair's lease holds the record. The map holds null
   * for an index without a record.
   */
  private Int2ObjectMap<@Nullable ChunkRecord> readRecords(
      ReadPurpose purpose, IntStream chunkIndexes) {
    int[] distinctIndexes = IntOpenHashSet.toSet(chunkIndexes).toIntArray();
    Int2ObjectMap<@Nullable ChunkRecord> records =
        new Int2ObjectOpenHashMap<>(distinctIndexes.length);
    // A lease reflects committed batches only.
    int[] unchangedIndexes =
        Arrays.stream(distinctIndexes).filter(index -> !isChangedInBatch(index)).toArray();
    context.listeners.forEach(
        listener -> records.putAll(listener.findLeasedRecords(unchangedIndexes)));
    int[] readIndexes =
        Arrays.stream(distinctIndexes)
            .filter(index -> !records.containsKey(index))
            .sorted()
            .toArray();
    List<@Nullable ChunkRecord> found =
        new ShardRows(context.batch, purpose).findChunks(readIndexes);
    for (int position = 0; position < readIndexes.length; position++) {
      records.put(readIndexes[position], found.get(position));
    }
    return records;
  }

  private boolean isChangedInBatch(int chunkIndex) {
    byte[] key = ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex);
    return context.batch.hasWrites(key, key);
  }

  /**
   * Returns the lowest health that no first stage of a repair aims at. The leader puts it into the
   * command, because replicas may have different thresholds.
   */
  static int computeCompletedHealth(ClusterConfig config) {
    return Math.min(
        config.totalPieces(), Math.max(config.repairThreshold(), config.minUploadPieces()) + 1);
  }

  /** Returns a list that is filled when the deferred health updates run. */
  List<Shard.RepairResult> commitRepairs(
      CommitRepairs command, long logIndex, ReadPurpose purpose) {
    List<RepairCommit> commits = command.getCommitsList();
    var records =
        readRecords(
            purpose,
            commits.stream()
                .filter(commit -> !commit.hasRecoding())
                .mapToInt(RepairCommit::getChunkIndex));
    List<Shard.RepairResult> results = new ArrayList<>(commits.size());
    var parameters =
        new ChunkRules.Parameters(
            context.counters.getDataPieces(),
            context.counters.getTotalPieces(),
            context.getFeatureLevel());
    for (RepairCommit commit : commits) {
      int chunkIndex = commit.getChunkIndex();
      if (commit.hasRecoding()) {
        traceReplacements();
        ChunkRecord copy =
            new RecodingCommands(context, chunks).tryReplaceChunk(chunkIndex, commit.getRecoding());
        if (copy != null) {
          records.put(chunkIndex, copy);
        }
        int pieceCount = copy == null ? 0 : copy.getHostIdsCount();
        context.deferHealthUpdate(health ->
            results.add(
                new Shard.RepairResult(logIndex, health.getChunkHealth(chunkIndex), pieceCount)));
        continue;
      }
      ChunkRecord record = records.get(chunkIndex);
      if (record == null || record.getChunkId() != commit.getChunkId()) {
        context.deferHealthUpdate(
            _ -> results.add(new Shard.RepairResult(logIndex, Shard.DELETED_HEALTH, 0)));
        continue;
      }
      for (PieceReport report : commit.getReportsList()) {
        record = applyReport(chunkIndex, record, report);
      }
      ChunkRecord.Builder builder = record.toBuilder();
      long pieceMask =
          context.acceptsEpoch(commit.getEpoch())
              ? ChunkRules.replacePieces(context.hosts, builder, commit, parameters)
              : 0;
      if (pieceMask != 0) {
        ChunkRecord repaired = builder.build();
        chunks.updateChunk(chunkIndex, record, repaired);
        untracedReplacements.add(new ShardChanges.Replacement(chunkIndex, repaired, pieceMask));
        if (new ChunkLocations(repaired).hasAnyHost(pieceMask)) {
          countCommit(commit, record, repaired, pieceMask, command.getCompletedHealth());
        }
        record =
            parameters.usesAdoptionRule(commit)
                ? markVerified(chunkIndex, repaired, pieceMask)
                : repaired;
      }
      records.put(chunkIndex, record);
      context.deferHealthUpdate(health ->
          results.add(
              new Shard.RepairResult(
                  logIndex, health.getChunkHealth(chunkIndex), Long.bitCount(pieceMask))));
    }
    traceReplacements();
    return results;
  }

  /** An adopted piece was read whole, so it is live on a quarantined host too. */
  private ChunkRecord markVerified(int chunkIndex, ChunkRecord record, long pieceMask) {
    long quarantinedMask =
        new ChunkLocations(record)
            .selectPieces(hostId -> context.hosts.getStatus(hostId).getQuarantined());
    long verifiedMask = record.getVerifiedMask() | (pieceMask & quarantinedMask);
    return updateMarks(
        chunkIndex, record, record.toBuilder().setVerifiedMask(verifiedMask).build());
  }

  private void countCommit(
      RepairCommit commit,
      ChunkRecord before,
      ChunkRecord repaired,
      long pieceMask,
      int completedHealth) {
    context.counters.setRepairCommits(context.counters.getRepairCommits() + 1);
    // An earlier commit has completed the repair, unless the chunk has live pieces to move.
    boolean completedEarlier =
        context.getFeatureLevel() >= FeatureLevels.LEVEL_3
            && context.hosts.computeHealth(before) >= completedHealth
            && context.hosts.computeDrainingMask(before) == 0
            && (context.hosts.computeLiveMask(before) & pieceMask) == 0;
    if (completedHealth > 0
        && (commit.getAdoption()
            || completedEarlier
            || context.hosts.computeHealth(repaired) < completedHealth)) {
      context.counters.setPartialCommits(context.counters.getPartialCommits() + 1);
    }
  }

  private void traceReplacements() {
    if (!untracedReplacements.isEmpty()) {
      List<ShardChanges.Replacement> replacements = untracedReplacements;
      untracedReplacements = new ArrayList<>();
      context.traceChange(() -> ShardChanges.describeReplacements(replacements));
    }
  }

  void reportPieces(List<PieceReport> reports) {
    var records =
        readRecords(
            ReadPurpose.PIECE_REPORT, reports.stream().mapToInt(PieceReport::getChunkIndex));
    for (PieceReport report : reports) {
      int chunkIndex = report.getChunkIndex();
      ChunkRecord record = records.get(chunkIndex);
      if (record != null && record.getChunkId() == report.getChunkId()) {
        records.put(chunkIndex, applyReport(chunkIndex, record, report));
      }
    }
  }

  /** Returns the chunk's record after the report. */
  private ChunkRecord applyReport(int chunkIndex, ChunkRecord record, PieceReport report) {
    return updateMarks(chunkIndex, record, ChunkRules.applyReport(context.hosts, record, report));
  }

  private ChunkRecord updateMarks(int chunkIndex, ChunkRecord record, ChunkRecord marked) {
    if (marked.equals(record)) {
      return record;
    }
    chunks.updateChunk(chunkIndex, record, marked);
    traceReplacements();
    context.traceChange(() -> ShardChanges.describeMarks(chunkIndex, marked));
    return marked;
  }

  void updateHostStatuses(UpdateHostStatuses command) {
    HostStatusTable previous = context.hosts;
    long eventSequence = command.getEventSequence();
    if (eventSequence <= previous.getEventSequence()) {
      return;
    }
    List<HostStatus> statuses =
        command.getStatusesList().stream()
            .filter(status ->
                status.getHostId() > 0 && !status.equals(previous.getStatus(status.getHostId())))
            .toList();
    var releasedHostIds = new IntOpenHashSet();
    for (HostStatus status : statuses) {
      context.putRow(ShardKeys.encodeKey(ShardKeys.HOSTS, status.getHostId()), status);
      if (!status.getQuarantined() && previous.getStatus(status.getHostId()).getQuarantined()) {
        releasedHostIds.add(status.getHostId());
      }
    }
    context.counters.setHostEventSequence(eventSequence);
    for (int hostId : command.getExpiredHostIdsList()) {
      context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.HOSTS, hostId));
    }
    HostStatusTable hosts =
        previous
            .withStatuses(eventSequence, statuses)
            .withoutHosts(command.getExpiredHostIdsList());
    context.hosts = hosts;
    context.deferHealthUpdate(health -> {
      health.updateHosts(HealthInputs.toHostStates(statuses));
      context.publishedHosts = hosts;
      context.listeners.forEach(listener -> listener.handleHostEvent(statuses));
    });
    updateDomains(previous, command);
    context.traceChange(() -> ShardChanges.describeHostStatuses(eventSequence, statuses));
    if (!releasedHostIds.isEmpty()) {
      clearVerifiedMarks(releasedHostIds);
    }
  }

  private void updateDomains(HostStatusTable previous, UpdateHostStatuses command) {
    List<Integer> relabelledHostIds =
        command.getStatusesList().stream()
            .filter(status ->
                !HostDomains.fromStatus(status)
                    .equals(HostDomains.fromStatus(previous.getStatus(status.getHostId()))))
            .map(HostStatus::getHostId)
            .toList();
    DomainCaps caps = context.hosts.getSpreadPolicy(context.capSteps).getAttainableCaps();
    context.deferHealthUpdate(health -> {
      health.invalidateRequiredCaps(relabelledHostIds);
      health.invalidateRequiredCaps(
          command.getExpiredHostIdsList().stream()
              .filter(hostId -> health.countHostPieces(hostId) > 0)
              .toList());
      health.setAttainableCaps(caps.toArray());
    });
  }

  /** A verification holds for one quarantine only, so the next one distrusts every piece again. */
  private void clearVerifiedMarks(IntSet hostIds) {
    new ShardRows(context.batch, ReadPurpose.HOST_EVENT)
        .scanMarkedChunks(
            0,
            (chunkIndex, record) -> {
              long verifiedMask =
                  record.getVerifiedMask()
                      & ~new ChunkLocations(record).selectPieces(hostIds::contains);
              updateMarks(
                  chunkIndex, record, record.toBuilder().setVerifiedMask(verifiedMask).build());
              return true;
            });
  }
}
