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

  /** Adds indexes of candidateMask to initialMask, lowest first, until it has maxCount. */
  public static long addLowestIndexes(long initialMask, long candidateMask, int maxCount) {
    long mask = initialMask;
    while (Long.bitCount(mask) < maxCount && (candidateMask & ~mask) != 0) {
      mask |= Long.lowestOneBit(candidateMask & ~mask);
    }
    return mask;
  }

  public static boolean containsIndex(long mask, int pieceIndex) {
    return ((mask >>> pieceIndex) & 1) != 0;
  }
}
