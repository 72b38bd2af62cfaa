package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.host.HostClient;
import java.util.List;
import java.util.Optional;

/**
 * Records one host's unreferenced pieces of unavailable chunks, such as those that repair has moved
 * since a restored backup.
 */
record PieceAdoption(
    MaintenanceContext context, Shard shard, ReferenceBatch batch, HostRecord host) {
  /**
   * Commits the entries that verify, and returns how many were adopted. It starts no read after
   * deadlineNanos. The entries must not be in the trash.
   */
  int adoptPieces(List<InventoryEntry> entries, long deadlineNanos) {
    List<RepairCommit> commits =
        entries.stream()
            .takeWhile(_ -> System.nanoTime() - deadlineNanos < 0)
            .map(this::prepareAdoption)
            .flatMap(Optional::stream)
            .toList();
    if (commits.isEmpty()) {
      return 0;
    }
    return Rpcs.await(shard.commitRepairs(commits)).stream()
        .mapToInt(Shard.RepairResult::replacedPieceCount)
        .sum();
  }

  private Optional<RepairCommit> prepareAdoption(InventoryEntry entry) {
    int chunkIndex = batch.findUnavailableChunk(entry.chunkId());
    ChunkRecord record =
        shard.readChunks(ReadPurpose.RECONCILIATION, new int[] {chunkIndex}).getFirst();
    int hostId = host.getStatus().getHostId();
    if (record == null
        || record.getChunkId() != entry.chunkId()
        || entry.pieceIndex() >= record.getHostIdsCount()
        || record.getHostIdsList().contains(hostId)) {
      return Optional.empty();
    }
    var piece = new PieceLocation(shard, chunkIndex, record, entry.pieceIndex(), host);
    if (piece.isLive()) {
      return Optional.empty();
    }
    byte[] sealedPiece = Rpcs.await(context.checker().readPiece(piece));
    if (!context.checker().openPiece(piece, sealedPiece.clone())) {
      return Optional.empty();
    }
    // Rewriting it in the current epoch makes a delayed trash request miss the piece.
    long epoch = shard.getWriteEpoch();
    long bootId =
        Rpcs.await(
            context
                .client()
                .writePiece(
                    host,
                    piece.getKey(),
                    epoch,
                    sealedPiece,
                    Priority.MAINTENANCE,
                    HostClient.Caching.UNCACHED,
                    PieceChecker.TIMEOUT));
    context
        .events()
        .recordEvent(() ->
            PieceAdoptionProposed.newBuilder()
                .setChunkId(entry.chunkId())
                .setPieceIndex(entry.pieceIndex())
                .setHostId(hostId)
                .build());
    var stored =
        StoredPiece.newBuilder()
            .setPieceIndex(entry.pieceIndex())
            .setHostId(hostId)
            .setBootId(bootId);
    return Optional.of(
        RepairCommit.newBuilder()
            .setAdoption(true)
            .setChunkIndex(chunkIndex)
            .setChunkId(entry.chunkId())
            .setEpoch(epoch)
            .addReplacements(
                PieceReplacement.newBuilder()
                    .setPiece(stored)
                    .setReplacedHostId(record.getHostIds(entry.pieceIndex())))
            .build());
  }
}
