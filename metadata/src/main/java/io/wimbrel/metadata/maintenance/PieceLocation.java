package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A piece of a chunk, and the host that should hold it. */
record PieceLocation(
    Shard shard, int chunkIndex, ChunkRecord record, int pieceIndex, HostRecord host) {
  /** Returns the host's recorded pieces among the chunks. */
  static List<PieceLocation> readHostPieces(
      Shard shard, ReadPurpose purpose, HostRecord host, int[] chunkIndexes) {
    List<PieceLocation> pieces = new ArrayList<>();
    List<@Nullable ChunkRecord> records =
        chunkIndexes.length == 0 ? List.of() : shard.readChunks(purpose, chunkIndexes);
    for (int i = 0; i < chunkIndexes.length; i++) {
      ChunkRecord record = records.get(i);
      int pieceIndex =
          record == null ? -1 : record.getHostIdsList().indexOf(host.getStatus().getHostId());
      if (record != null && pieceIndex >= 0) {
        pieces.add(new PieceLocation(shard, chunkIndexes[i], record, pieceIndex, host));
      }
    }
    return pieces;
  }

  PieceKey getKey() {
    return new PieceKey(shard.getShardId(), record.getChunkId(), pieceIndex);
  }

  boolean isMarkedUnreadable() {
    return (record.getUnreadableMask() & (1L << pieceIndex)) != 0;
  }

  boolean isLive() {
    return shard.getHostTable().isPieceLive(record, pieceIndex);
  }

  /** Returns whether the chunk table still refers to this piece on this host. */
  boolean isStillRecorded() {
    return readHostPieces(shard, ReadPurpose.AUDIT, host, new int[] {chunkIndex}).stream()
        .anyMatch(current -> current.getKey().equals(getKey()));
  }

  PieceReport toReport(boolean readable) {
    return PieceReport.newBuilder()
        .setChunkIndex(chunkIndex)
        .setChunkId(record.getChunkId())
        .setPieceIndex(pieceIndex)
        .setHostId(host.getStatus().getHostId())
        .setReadable(readable)
        .build();
  }
}
