package io.wimbrel.health;

/**
 * The part of a chunk record that determines health. The array is neither copied nor retained.
 *
 * @param hostIds distinct host ids by piece index; 0 where no piece is stored
 * @param unreadableMask bit i is set when piece i is marked unreadable
 * @param verifiedMask bit i is set when piece i stays live on a quarantined host
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChunkPieces(int[] hostIds, long unreadableMask, long verifiedMask) {
  PieceKind getKind(int pieceIndex) {
    if ((unreadableMask >>> pieceIndex & 1) != 0) {
      return PieceKind.UNREADABLE;
    }
    return (verifiedMask >>> pieceIndex & 1) != 0 ? PieceKind.VERIFIED : PieceKind.REGULAR;
  }

  /** Returns the key of the posting list that holds the piece, or 0 if no piece is stored. */
  long getListKey(int pieceIndex) {
    int hostId = pieceIndex < hostIds.length ? hostIds[pieceIndex] : 0;
    return hostId == 0 ? 0 : getKind(pieceIndex).getListKey(hostId);
  }
}
