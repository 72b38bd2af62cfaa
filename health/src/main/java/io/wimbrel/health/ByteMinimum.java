package io.wimbrel.health;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the minimum of 6-bit values, eight at a time in a 64-bit word. */
final class ByteMinimum {
  private static final long VALUE_BITS = 0x3F3F3F3F3F3F3F3FL;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteMinimum() {}

  /**
   * Returns the least of count (at least 1) bytes, or -1 if any is outside 0 to 63. The array needs
   * 7 more bytes after them.
   */
  static int findMinimum(byte[] bytes, int start, int count) {
    int offset = start + ((count - 1) & -Long.BYTES);
    long minima = padWord(getWord(bytes, offset), start + count - offset);
    long allBits = minima;
    while (offset != start) {
      offset -= Long.BYTES;
      long word = getWord(bytes, offset);
      allBits |= word;
      minima = combineWords(minima, word);
    }
    return (int) reduceWord(minima, allBits);
  }

  static long getWord(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  /** Keeps the first byteCount (0 to 8) bytes of word, and sets the others to 63. */
  static long padWord(long word, int byteCount) {
    // One shift by 64 would not change its operand.
    long paddingMask = -1L << (4 * byteCount) << (4 * byteCount);
    return (word & ~paddingMask) | (VALUE_BITS & paddingMask);
  }

  /** Returns the least byte of word, or -1 if a byte of allBits is outside 0 to 63. */
  static long reduceWord(long word, long allBits) {
    long minima = combineWords(word, word >>> 32);
    minima = combineWords(minima, minima >>> 16);
    long invalidBits = allBits & ~VALUE_BITS;
    return (combineWords(minima, minima >>> 8) & 0xFF) | ((invalidBits | -invalidBits) >> 63);
  }

  private static long combineWords(long first, long second) {
    // A byte's high bit survives the subtraction where first is at least second.
    long differences = (first | HIGH_BITS) - second;
    long highBits = differences & HIGH_BITS;
    return first - (differences & (highBits - (highBits >>> 7)));
  }
}
