package io.wimbrel.codec;

/** Sets of piece indexes, stored as 64-bit masks. */
public final class PieceMasks {
  private PieceMasks() {}

  /** Returns the indexes of the set bits, ascending. */
  public static int[] toIndexes(long mask) {
    int[] indexes = new int[Long.bitCount(mask)];
    long remaining = mask;
    for (int position = 0; position < indexes.length; position++) {
      indexes[position] = Long.numberOfTrailingZeros(remaining);
      remaining &= remaining - 1;
    }
    return indexes;
  }

  public static boolean containsIndex(long mask, int pieceIndex) {
    return ((mask >>> pieceIndex) & 1) != 0;
  }
}
