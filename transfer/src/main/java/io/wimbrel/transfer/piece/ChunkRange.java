package io.wimbrel.transfer.piece;

/**
 * A range of the concatenated payloads of a chunk's pieces. The plaintext is a prefix of that
 * concatenation, because the code is systematic.
 *
 * @param end exclusive
 */
public record ChunkRange(int start, int end, int payloadBytes) {

  /** Returns the pieces that the range overlaps. */
  public long getPieceMask() {
    return (1L << Math.ceilDiv(end, payloadBytes)) - (1L << (start / payloadBytes));
  }

  /** Returns the first position of the range within a piece's payload. */
  public int getPayloadStart(int pieceIndex) {
    return Math.max(0, start - pieceIndex * payloadBytes);
  }

  /** Returns the position after the range within a piece's payload. */
  public int getPayloadEnd(int pieceIndex) {
    return Math.min(payloadBytes, end - pieceIndex * payloadBytes);
  }
}
