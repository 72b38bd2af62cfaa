package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;

/** A chunk to download, with its codec and the mask of its live pieces. */
public record StoredChunk(
    int shardId, int chunkIndex, ChunkRecord record, ChunkCodec codec, long liveMask) {
  boolean isLive(int pieceIndex) {
    return PieceMasks.containsIndex(liveMask, pieceIndex);
  }

  PieceKey createKey(int pieceIndex) {
    return new PieceKey(shardId, record.getChunkId(), pieceIndex);
  }

  PieceReport createReport(int pieceIndex, boolean readable) {
    return PieceReport.newBuilder()
        .setChunkIndex(chunkIndex)
        .setChunkId(record.getChunkId())
        .setPieceIndex(pieceIndex)
        .setHostId(record.getHostIds(pieceIndex))
        .setReadable(readable)
        .build();
  }
}
