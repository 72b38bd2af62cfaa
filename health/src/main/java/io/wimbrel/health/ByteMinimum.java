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
    long mask = -1L >>> (-count * Byte.SIZE);
    long minima = ((long) LONG_VIEW.get(bytes, offset) & mask) | (VALUE_BITS & ~mask);
    long allBits = minima;
    while (offset != start) {
      offset -= Long.BYTES;
      long word = (long) LONG_VIEW.get(bytes, offset);
      allBits |= word;
      minima = combineWords(minima, word);
    }
    minima = combineWords(minima, minima >>> 32);
    minima = combineWords(minima, minima >>> 16);
    minima = combineWords(minima, minima >>> 8);
    return (allBits & ~VALUE_BITS) == 0 ? (int) minima & 0xFF : -1;
  }

  private static long combineWords(long first, long second) {
    // A byte's high bit survives the subtraction where first is at least second.
    long differences = (first | HIGH_BITS) - second;
    long highBits = differences & HIGH_BITS;
    return first - (differences & (highBits - (highBits >>> 7)));
  }
}
