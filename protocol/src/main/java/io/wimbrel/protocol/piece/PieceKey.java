package io.wimbrel.protocol.piece;

/** The name under which a host stores a piece. */
public record PieceKey(int shardId, long chunkId, int pieceIndex) {}
