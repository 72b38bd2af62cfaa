package io.wimbrel.codec;

/** A code in which any dataPieces of totalPieces rebuild a chunk. */
public record ErasureScheme(int dataPieces, int totalPieces) {
  /** Piece sets are stored as 64-bit masks. */
  public static final int MAX_TOTAL_PIECES = 62;

  public ErasureScheme {
    if (dataPieces < 1 || totalPieces <= dataPieces || totalPieces > MAX_TOTAL_PIECES) {
      throw new IllegalArgumentException(
          "1 <= data_pieces < total_pieces <= %d is required, but data_pieces was %d and total_pieces was %d"
              .formatted(MAX_TOTAL_PIECES, dataPieces, totalPieces));
    }
  }

  /**
   * Returns the exclusive upper bound of piece indexes. Repairs use those from totalPieces on, so
   * that pieces on offline hosts keep their indexes; see journal/returned-pieces.md.
   */
  public int getMaxPieces() {
    return computeMaxPieces(totalPieces);
  }

  public static int computeMaxPieces(int totalPieces) {
    return Math.min(MAX_TOTAL_PIECES, totalPieces + Math.ceilDiv(totalPieces, 3));
  }

  /** Returns the mask of the pieces that an upload creates. */
  public long getAllPiecesMask() {
    return (1L << totalPieces) - 1;
  }

  public long getDataPiecesMask() {
    return (1L << dataPieces) - 1;
  }
}
