package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.collect.Lists;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records one host's unreferenced pieces for chunks that lack them: pieces that repair replaced
 * while the host was offline, or has moved since a restored backup. It writes no piece, so it works
 * on a full host.
 */
record PieceAdoption(InventoryPass pass, HostRecord host) {
  private static final int REQUEST_ENTRY_COUNT = 1024;

  /** Returns whether the entry must stay out of garbage collection. */
  boolean isCandidate(InventoryEntry entry) {
    return pass.adoptableChunks.isUnavailable(entry.chunkId()) || findLocation(entry) != null;
  }

  /**
   * Commits the entries that verify, and passes each committed count to listener. Throws
   * HostException afterwards if a read gave no evidence, so that the host stays due.
   */
  void adoptPieces(List<InventoryEntry> candidates, HostDeadline deadline, IntConsumer listener) {
    boolean readFailed = false;
    for (List<InventoryEntry> page : Lists.partition(candidates, REQUEST_ENTRY_COUNT)) {
      for (List<InventoryEntry> entries :
          Lists.partition(excludeUnfencedWrites(page, deadline), pass.context.getReadBatchSize())) {
        List<PieceLocation> pieces = restoreNeededPieces(entries, deadline);
        // The piece may erase the location of an intact one, so every byte is checked.
        List<Verdict> verdicts =
            PieceChecker.awaitVerdicts(
                pieces, piece -> pass.context.checker().checkWholePiece(piece, deadline));
        List<PieceLocation> validPieces =
            IntStream.range(0, pieces.size())
                .filter(i -> verdicts.get(i) == Verdict.VALID)
                .mapToObj(pieces::get)
                .toList();
        if (!validPieces.isEmpty()) {
          listener.accept(commitPieces(validPieces, deadline));
        }
        readFailed |= verdicts.contains(Verdict.UNKNOWN);
        if (readFailed && deadline.hasExpired()) {
          throw createReadFailure();
        }
      }
    }
    if (readFailed) {
      throw createReadFailure();
    }
  }

  private static HostException createReadFailure() {
    return new HostException(HostException.Code.TIMEOUT, "the read of a listed piece failed");
  }

  /** A worker may be about to commit a piece above the fence, and a recoverable chunk can wait. */
  private List<InventoryEntry> excludeUnfencedWrites(
      List<InventoryEntry> entries, HostDeadline deadline) {
    List<InventoryEntry> selected = new ArrayList<>();
    Set<InventoryEntry> uncertain = new HashSet<>();
    for (InventoryEntry entry : entries) {
      (entry.trashed() || pass.adoptableChunks.isUnavailable(entry.chunkId())
              ? selected
              : uncertain)
          .add(entry);
    }
    if (!uncertain.isEmpty()) {
      pass
          .selectFencedPieces(host, List.copyOf(uncertain), pass.getCommittedFence(), deadline)
          .stream()
          .filter(uncertain::remove)
          .forEach(selected::add);
    }
    return selected;
  }

  /** Returns the location that the entry would have, or null if its chunk does not need it. */
  private @Nullable PieceLocation findLocation(InventoryEntry entry) {
    int chunkIndex = pass.adoptableChunks.findChunkIndex(entry.chunkId());
    boolean unavailable = pass.adoptableChunks.isUnavailable(entry.chunkId());
    ClusterConfig config = pass.context.config();
    HostStatus status = host.getStatus();
    if (chunkIndex < 0
        || (status.getDraining() && !unavailable)
        || (status.getQuarantined() && !(unavailable && hasAdoptionRule()))) {
      return null;
    }
    ChunkRecord record =
        pass.shard.readChunks(ReadPurpose.RECONCILIATION, new int[] {chunkIndex}).getFirst();
    if (record == null || !pass.context.isPieceOf(record, entry)) {
      return null;
    }
    long liveMask = pass.shard.getHostTable().computeLiveMask(record);
    if (Long.bitCount(liveMask) >= config.totalPieces() || !isHostUsable(record, liveMask)) {
      return null;
    }
    if (!PieceMasks.containsIndex(liveMask, entry.pieceIndex())) {
      return new PieceLocation(pass.shard, chunkIndex, record, entry.pieceIndex(), host);
    }
    if (unavailable && record.getHostIds(entry.pieceIndex()) != status.getHostId()) {
      pass.context.duplicatePieces().addPiece(entry.chunkId(), entry.pieceIndex());
    }
    return null;
  }

  /** Returns whether the record does not name the host, or can do without its piece there. */
  private boolean isHostUsable(ChunkRecord record, long liveMask) {
    int heldIndex = new ChunkLocations(record).findPieceIndex(host.getStatus().getHostId());
    return heldIndex < 0
        || (hasAdoptionRule()
            && (!PieceMasks.containsIndex(liveMask, heldIndex)
                || (Long.bitCount(liveMask) < pass.context.config().dataPieces()
                    && pass.context
                        .duplicatePieces()
                        .containsPiece(record.getChunkId(), heldIndex))));
  }

  /** Returns whether the shard adopts on quarantined hosts, and on hosts that a record names. */
  private boolean hasAdoptionRule() {
    return pass.shard.getFeatureLevel() >= FeatureLevels.LEVEL_3;
  }

  /**
   * Returns the locations of the entries that their chunks need, and takes them out of the trash.
   */
  private List<PieceLocation> restoreNeededPieces(
      List<InventoryEntry> entries, HostDeadline deadline) {
    List<PieceLocation> pieces = new ArrayList<>();
    List<InventoryEntry> trashed = new ArrayList<>();
    for (InventoryEntry entry : entries) {
      PieceLocation piece = findLocation(entry);
      if (piece != null) {
        pieces.add(piece);
        if (entry.trashed()) {
          trashed.add(entry);
        }
      }
    }
    if (!trashed.isEmpty()) {
      deadline.awaitResponse(
          pass.context
              .client()
              .restorePieces(
                  host, pass.shard.getShardId(), trashed, HostReconciliation.REQUEST_TIMEOUT));
    }
    return pieces;
  }

  /**
   * The host ignores collections with a fence up to epoch from now on. A collection with a higher
   * fence either sees this commit, or makes the shard reject it.
   */
  private int commitPieces(List<PieceLocation> pieces, HostDeadline deadline) {
    Shard shard = pass.shard;
    long epoch = shard.getWriteEpoch();
    InventoryClient.InventoryPage retained =
        deadline.awaitResponse(
            pass.context
                .client()
                .retainPieces(
                    host,
                    shard.getShardId(),
                    pieces.stream().map(PieceLocation::toEntry).toList(),
                    epoch,
                    HostReconciliation.REQUEST_TIMEOUT));
    Set<PieceKey> retainedKeys =
        retained.entries().stream()
            .map(entry -> entry.toKey(shard.getShardId()))
            .collect(Collectors.toSet());
    List<PieceLocation> proposed =
        pieces.stream().filter(piece -> retainedKeys.contains(piece.getKey())).toList();
    if (proposed.isEmpty()) {
      return 0;
    }
    List<RepairCommit> commits =
        proposed.stream().map(piece -> proposePiece(piece, epoch, retained.bootId())).toList();
    int adoptedCount =
        Rpcs.await(shard.commitRepairs(commits)).stream()
            .mapToInt(result -> Math.min(1, result.replacedPieceCount()))
            .sum();
    HostStatus status = shard.getHostTable().getStatus(host.getStatus().getHostId());
    if (adoptedCount == 0
        && (epoch != shard.getWriteEpoch() || status.getBootId() != retained.bootId())) {
      throw new HostException(
          HostException.Code.STALE_EPOCH, "the epoch or boot id changed during adoption");
    }
    return adoptedCount;
  }

  private RepairCommit proposePiece(PieceLocation piece, long epoch, long bootId) {
    int hostId = host.getStatus().getHostId();
    long chunkId = piece.record().getChunkId();
    pass.context
        .events()
        .recordEvent(() ->
            PieceAdoptionProposed.newBuilder()
                .setChunkId(chunkId)
                .setPieceIndex(piece.pieceIndex())
                .setHostId(hostId)
                .build());
    var stored =
        StoredPiece.newBuilder()
            .setPieceIndex(piece.pieceIndex())
            .setHostId(hostId)
            .setBootId(bootId);
    return RepairCommit.newBuilder()
        .setAdoption(true)
        .setChunkIndex(piece.chunkIndex())
        .setChunkId(chunkId)
        .setEpoch(epoch)
        .addReplacements(
            PieceReplacement.newBuilder()
                .setPiece(stored)
                .setReplacedHostId(
                    new ChunkLocations(piece.record()).getHostId(piece.pieceIndex())))
        .build();
  }
}
