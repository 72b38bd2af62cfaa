package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import java.util.ArrayList;
import java.util.List;

/** A piece of a chunk, and the host that should hold it. */
public record PieceLocation(
    Shard shard, int chunkIndex, ChunkRecord record, int pieceIndex, HostRecord host) {
  /** Returns the host's recorded pieces among the chunks. */
  public static List<PieceLocation> readHostPieces(
      Shard shard, ReadPurpose purpose, HostRecord host, int[] chunkIndexes) {
    List<PieceLocation> pieces = new ArrayList<>();
    ChunkRecords.visitChunks(
        shard,
        purpose,
        chunkIndexes,
        (record, chunkIndex) -> {
          int pieceIndex = new ChunkLocations(record).findPieceIndex(host.getStatus().getHostId());
          if (pieceIndex >= 0) {
            pieces.add(new PieceLocation(shard, chunkIndex, record, pieceIndex, host));
          }
        });
    return pieces;
  }

  /** Returns this location with a newer record of its host, whose address may have changed. */
  public PieceLocation withHost(HostRecord currentHost) {
    return new PieceLocation(shard, chunkIndex, record, pieceIndex, currentHost);
  }

  public PieceKey getKey() {
    return new PieceKey(shard.getShardId(), record.getChunkId(), pieceIndex);
  }

  public boolean isMarkedUnreadable() {
    return (record.getUnreadableMask() & (1L << pieceIndex)) != 0;
  }

  public boolean isLive() {
    return pieceIndex < record.getHostIdsCount()
        && shard.getHostTable().isPieceLive(record, pieceIndex);
  }

  /** Returns whether this replica leads, and its chunk table still has this piece on this host. */
  public boolean isStillRecorded() {
    return shard.isLeader()
        && readHostPieces(shard, ReadPurpose.AUDIT, host, new int[] {chunkIndex}).stream()
            .anyMatch(current -> current.getKey().equals(getKey()));
  }

  /** Returns an entry for a request, which names the piece and nothing else. */
  public InventoryEntry toEntry() {
    return new InventoryEntry(record.getChunkId(), pieceIndex, 0, false);
  }

  public PieceReport toReport(boolean readable) {
    return PieceReport.newBuilder()
        .setChunkIndex(chunkIndex)
        .setChunkId(record.getChunkId())
        .setPieceIndex(pieceIndex)
        .setHostId(host.getStatus().getHostId())
        .setReadable(readable)
        .build();
  }
}
