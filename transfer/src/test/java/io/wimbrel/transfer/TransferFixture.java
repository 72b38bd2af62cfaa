package io.wimbrel.transfer;

import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.fleet.HostTracker;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The production data path, with the default 10-of-30 code, over in-memory hosts. */
public final class TransferFixture implements EvidenceReporter, AutoCloseable {
  static final int SHARD_ID = 1;
  static final MasterKeyRing MASTER_KEYS = MasterKeyRing.createInsecureRing();
  static final ClusterConfig CONFIG =
      ConfigFiles.createStandaloneConfig(Map.of("repair_threshold", 25));

  final InMemoryHosts hosts = new InMemoryHosts();
  final Set<Integer> suspectHostIds = ConcurrentHashMap.newKeySet();
  final List<PieceReport> pieceReports = new CopyOnWriteArrayList<>();
  final List<RepairCommit> stages = new CopyOnWriteArrayList<>();
  final Map<Integer, HostRecord> hostRecords = new HashMap<>();
  final Transfers transfers =
      Transfers.startThreads(CONFIG, MASTER_KEYS, hosts, this, new SimpleMeterRegistry());

  TransferFixture(int hostCount) {
    for (int hostId = 1; hostId <= hostCount; hostId++) {
      hostRecords.put(hostId, createHostRecord(hostId, "provider-" + hostId % 10, 1L << 30));
    }
    transfers.updateHosts(hostRecords.values());
  }

  public static HostTracker createHostTracker() {
    return new HostTracker(
        CONFIG, TaskTimer.createSystemTimer(ForkJoinPool.commonPool()), ThreadLocalRandom::current);
  }

  public static HostRecord createHostRecord(int hostId, String provider, long freeBytes) {
    return HostRecord.newBuilder()
        .setStatus(
            HostStatus.newBuilder()
                .setHostId(hostId)
                .setOnline(true)
                .setBootId(InMemoryHosts.BOOT_ID))
        .setProvider(provider)
        .setFreeBytes(freeBytes)
        .build();
  }

  static byte[] createPlaintext(int length) {
    byte[] plaintext = new byte[length];
    new Random(length).nextBytes(plaintext);
    return plaintext;
  }

  static ChunkRecord createRecord(NewChunk chunk) {
    ChunkRecord.Builder record =
        NewChunks.createRecord(chunk).addAllHostIds(Collections.nCopies(CONFIG.totalPieces(), 0));
    chunk
        .getPiecesList()
        .forEach(piece -> record.setHostIds(piece.getPieceIndex(), piece.getHostId()));
    return record.build();
  }

  static ChunkRecord applyCommit(ChunkRecord record, RepairResult result) {
    ChunkRecord.Builder updated = record.toBuilder();
    for (PieceReplacement replacement : result.commit().getReplacementsList()) {
      ChunkLocations.setHostId(
          updated, replacement.getPiece().getPieceIndex(), replacement.getPiece().getHostId());
    }
    return updated.build();
  }

  ChunkRecord writeChunk(byte[] plaintext) {
    return createRecord(
        transfers.getWriter().writeChunk(SHARD_ID, 1, plaintext, plaintext.length).join());
  }

  byte[] readChunk(ChunkRecord record) {
    return readRange(record, 0, record.getLength());
  }

  byte[] readRange(ChunkRecord record, int offset, int length) {
    return transfers.getReader().readChunk(SHARD_ID, 0, record, offset, length).join();
  }

  CompletableFuture<RepairResult> startRepair(ChunkRecord record) {
    return startRepair(record, CONFIG.totalPieces(), false);
  }

  CompletableFuture<RepairResult> startRepair(
      ChunkRecord record, int targetHealth, boolean retry, int... preferredIndexes) {
    long liveMask = 0;
    long drainingMask = 0;
    for (int index = 0; index < record.getHostIdsCount(); index++) {
      HostStatus status =
          hostRecords
              .getOrDefault(record.getHostIds(index), HostRecord.getDefaultInstance())
              .getStatus();
      liveMask |= HostStatuses.isLive(status) ? 1L << index : 0;
      drainingMask |= status.getDraining() ? 1L << index : 0;
    }
    BegunRepair admission =
        BegunRepair.newBuilder()
            .setRecord(record)
            .setLiveMask(liveMask & ~record.getUnreadableMask())
            .setDrainingMask(drainingMask)
            .setFailureCount(retry ? 1 : 0)
            .addAllPreferredIndexes(Ints.asList(preferredIndexes))
            .addAllSpareIndexes(
                Ints.asList(PieceMasks.toIndexes(SpareIndexes.getMask(record) & ~liveMask)))
            .build();
    StagingRule.Stage stage =
        new StagingRule(CONFIG, 0)
            .beginRepair(
                Long.bitCount(admission.getLiveMask()), targetHealth < CONFIG.totalPieces(), 0);
    return transfers
        .getRepairer()
        .repairChunk(
            new RepairRequest(
                SHARD_ID,
                0,
                admission,
                1,
                CONFIG.minUploadPieces(),
                stage.targetHealth(),
                stage.maxPartialCount()),
            stages::add);
  }

  /** Applies fault to the hosts of the pieces from firstIndex to endIndex, exclusive. */
  void injectFault(ChunkRecord record, int firstIndex, int endIndex, InMemoryHosts.Fault fault) {
    injectFault(record.getHostIdsList().subList(firstIndex, endIndex), fault);
  }

  void injectFault(Collection<Integer> hostIds, InMemoryHosts.Fault fault) {
    hostIds.forEach(hostId -> hosts.faults.put(hostId, fault));
  }

  /** Silences the hosts of a range of pieces, and marks them offline. */
  void takeOffline(ChunkRecord record, int firstIndex, int endIndex) {
    injectFault(record, firstIndex, endIndex, InMemoryHosts.Fault.SILENT);
    changeStatus(
        record.getHostIdsList().subList(firstIndex, endIndex), status -> status.setOnline(false));
  }

  void changeStatus(Collection<Integer> hostIds, Consumer<HostStatus.Builder> change) {
    for (int hostId : hostIds) {
      HostRecord.Builder record = hostRecords.get(hostId).toBuilder();
      change.accept(record.getStatusBuilder());
      hostRecords.put(hostId, record.build());
    }
    transfers.updateHosts(hostRecords.values());
  }

  /** Returns the hosts that hold no piece of record. */
  List<Integer> listSpareHosts(ChunkRecord record) {
    return hostRecords.keySet().stream()
        .filter(hostId -> !record.getHostIdsList().contains(hostId))
        .toList();
  }

  @Override
  public void reportSuspectHosts(List<Integer> hostIds) {
    suspectHostIds.addAll(hostIds);
  }

  @Override
  public void reportPieces(int shardId, List<PieceReport> reports) {
    pieceReports.addAll(reports);
  }

  @Override
  public void close() {
    transfers.close();
  }
}
