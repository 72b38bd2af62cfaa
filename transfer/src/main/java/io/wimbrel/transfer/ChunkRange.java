package io.wimbrel.transfer;

/**
 * A range of the concatenated payloads of a chunk's pieces. The plaintext is a prefix of that
 * concatenation, because the code is systematic.
 *
 * @param end exclusive
 */
record ChunkRange(int start, int end, int payloadBytes) {
  static ChunkRange ofPiece(int pieceIndex, int payloadBytes) {
    return new ChunkRange(pieceIndex * payloadBytes, (pieceIndex + 1) * payloadBytes, payloadBytes);
  }

  /** Returns the pieces that the range overlaps. */
  long getPieceMask() {
    return (1L << Math.ceilDiv(end, payloadBytes)) - (1L << (start / payloadBytes));
  }

  /** Returns the first position of the range within a piece's payload. */
  int getPayloadStart(int pieceIndex) {
    return Math.max(0, start - pieceIndex * payloadBytes);
  }

  /** Returns the position after the range within a piece's payload. */
  int getPayloadEnd(int pieceIndex) {
    return Math.min(payloadBytes, end - pieceIndex * payloadBytes);
  }
}
