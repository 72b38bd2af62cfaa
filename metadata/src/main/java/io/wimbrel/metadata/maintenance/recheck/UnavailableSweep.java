package io.wimbrel.metadata.maintenance.recheck;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.maintenance.context.ChunkRecords;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finds the unavailable chunks of one shard that a client can read, least healthy first. A piece
 * that verifies on an online host is live again. A piece on an offline host cannot be live, so a
 * chunk that is complete with the offline hosts that serve reads, or with second pieces, is flagged
 * for repair instead. Confined to one thread.
 */
public final class UnavailableSweep {
  private static final int STEP_CHUNK_COUNT = 20_000;
  private static final long SWEEP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Every poll of the scheduler sorts the flagged chunks. Repairs make room for further ones. */
  private static final int MAX_READABLE_CHUNKS = 512;

  /** The chunks in which a host's piece is not live, least healthy first. */
  private record HostChunks(List<Integer> unmarked, List<Integer> marked) {}

  private final MaintenanceContext context;
  private final Shard shard;
  private final HostRechecks rechecks;

  /** The offline hosts whose last sample was valid, each with its status at that time. */
  private final Map<Integer, HostStatus> servingHosts = new ConcurrentHashMap<>();

  private int[] chunkIndexes = {};
  private int position;
  private long sweepTimeNanos;

  public UnavailableSweep(MaintenanceContext context, Shard shard, long nowNanos) {
    this.context = context;
    this.shard = shard;
    rechecks = new HostRechecks(context, shard, true);
    sweepTimeNanos = nowNanos;
  }

  /** Examines the next chunks, and starts reads from their hosts. Waits for no host. */
  public void runStep(long nowNanos) {
    if (!shard.isLeader() || shard.countUnavailableChunks() == 0) {
      servingHosts.clear();
      chunkIndexes = new int[0];
      position = 0;
      return;
    }
    if (nowNanos - sweepTimeNanos < 0) {
      return;
    }
    if (position == chunkIndexes.length) {
      chunkIndexes = shard.callLocked(health -> health.listUnavailableIndexes());
      position = 0;
    }
    int start = position;
    position = Math.min(chunkIndexes.length, start + STEP_CHUNK_COUNT);
    if (position == chunkIndexes.length) {
      sweepTimeNanos = nowNanos + SWEEP_PAUSE_NANOS;
    }
    examineChunks(Arrays.copyOfRange(chunkIndexes, start, position));
  }

  private void examineChunks(int[] stepIndexes) {
    HostStatusTable hosts = shard.getHostTable();
    servingHosts.values().removeIf(status -> !status.equals(hosts.getStatus(status.getHostId())));
    Map<Integer, HostChunks> chunksByHost = new HashMap<>();
    Set<Integer> readableIndexes = new LinkedHashSet<>();
    ChunkRecords.visitChunks(
        shard,
        ReadPurpose.AUDIT,
        stepIndexes,
        (record, chunkIndex) -> {
          var locations = new ChunkLocations(record);
          long liveMask = hosts.computeLiveMask(record);
          long servedMask =
              locations.selectPieces(servingHosts::containsKey) & ~record.getUnreadableMask();
          int dataPieces = context.config().dataPieces();
          ChunkRecord sources = shard.getSecondPieces().addSources(record, hosts, dataPieces);
          if (Long.bitCount(hosts.computeLiveMask(sources) | servedMask) >= dataPieces) {
            readableIndexes.add(chunkIndex);
          }
          for (int pieceIndex :
              PieceMasks.toIndexes(locations.selectPieces(hostId -> hostId != 0) & ~liveMask)) {
            HostChunks chunks =
                chunksByHost.computeIfAbsent(
                    locations.getHostId(pieceIndex),
                    _ -> new HostChunks(new ArrayList<>(), new ArrayList<>()));
            (PieceMasks.containsIndex(record.getUnreadableMask(), pieceIndex)
                    ? chunks.marked
                    : chunks.unmarked)
                .add(chunkIndex);
          }
        });
    updateFlags(stepIndexes, readableIndexes);
    chunksByHost.forEach(
        (hostId, chunks) -> rechecks.startTask(hostId, host -> recheckHost(host, chunks)));
  }

  private void updateFlags(int[] stepIndexes, Set<Integer> readableIndexes) {
    shard.updateSchedule(health -> {
      IntStream.of(stepIndexes).forEach(chunkIndex -> health.setReadable(chunkIndex, false));
      int freeCount =
          shard.isLeader() ? MAX_READABLE_CHUNKS - health.listReadableChunks().size() : 0;
      readableIndexes.stream()
          .limit(freeCount)
          .forEach(chunkIndex -> health.setReadable(chunkIndex, true));
      return freeCount;
    });
  }

  private void recheckHost(HostRecord host, HostChunks chunks) {
    HostStatus status = shard.getHostTable().getStatus(host.getStatus().getHostId());
    if (status.getOnline()) {
      rechecks.verifyPieces(host, chunks.unmarked);
      // The random order below also gets past a piece whose read never ends.
      chunks.marked.addAll(chunks.unmarked);
    } else if (!chunks.unmarked.isEmpty()) {
      sampleOfflineHost(host, status, chunks.unmarked);
    }
    // A random order, so that pieces that keep failing cannot hide valid ones.
    Collections.shuffle(chunks.marked);
    rechecks.verifyPieces(host, chunks.marked);
  }

  /** After one valid frame, all unmarked pieces of the host count as readable. */
  private void sampleOfflineHost(HostRecord host, HostStatus status, List<Integer> candidates) {
    int[] sample = {candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()))};
    for (PieceLocation piece :
        PieceLocation.readHostPieces(shard, ReadPurpose.AUDIT, host, sample)) {
      var deadline = HostDeadline.startTimer(HostRechecks.READ_DEADLINE);
      Verdict verdict =
          Rpcs.await(context.checker().checkRandomFrame(piece, Priority.MAINTENANCE, deadline));
      if (verdict == Verdict.VALID) {
        servingHosts.put(status.getHostId(), status);
      } else if (verdict != Verdict.INVALID_KEY) {
        servingHosts.remove(status.getHostId());
      }
      if (verdict.isBad()) {
        PieceChecker.commitReports(shard, List.of(piece.toReport(false)));
      }
    }
  }
}
