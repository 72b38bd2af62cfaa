package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a piece that an unavailable chunk cannot adopt, because its record names the host for
 * another live piece, and offers it to repair as a source.
 */
record SecondPieceCheck(InventoryPass pass, HostRecord host, HostDeadline deadline) {
  void checkPiece(InventoryEntry entry) {
    PieceLocation piece = findSecondPiece(entry);
    if (piece == null) {
      return;
    }
    if (entry.trashed()) {
      deadline.awaitResponse(
          pass.context
              .client()
              .restorePieces(
                  host,
                  pass.shard.getShardId(),
                  List.of(entry),
                  HostReconciliation.REQUEST_TIMEOUT));
    }
    if (Rpcs.await(pass.context.checker().checkWholePiece(piece, deadline))
        == PieceChecker.Verdict.VALID) {
      pass.shard
          .getSecondPieces()
          .addPiece(entry.chunkId(), entry.pieceIndex(), host.getStatus().getHostId());
    }
  }

  private @Nullable PieceLocation findSecondPiece(InventoryEntry entry) {
    int[] chunkIndexes = {pass.adoptableChunks.findChunkIndex(entry.chunkId())};
    ClusterConfig config = pass.context.config();
    for (PieceLocation held :
        PieceLocation.readHostPieces(pass.shard, ReadPurpose.RECONCILIATION, host, chunkIndexes)) {
      ChunkRecord record = held.record();
      var second =
          new PieceLocation(pass.shard, held.chunkIndex(), record, entry.pieceIndex(), host);
      if (pass.context.isPieceOf(record, entry)
          && held.isLive()
          && !second.isLive()
          && pass.shard.getHostTable().computeHealth(record) < config.dataPieces()) {
        return second;
      }
    }
    return null;
  }
}
