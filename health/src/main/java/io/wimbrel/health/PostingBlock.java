package io.wimbrel.health;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The encoding of up to {@link #MAX_ENTRIES} ascending entries as bit-packed differences. An entry
 * is a chunk index shifted left by one, with bit 0 set for a tombstone.
 *
 * <p>A block is little-endian: the CRC32C of the rest (4 bytes), the first entry (4), width (1),
 * shift (1), then each difference, shifted right by shift, in width bits.
 */
final class PostingBlock {
  static final int MAX_ENTRIES = 4096;

  /** A buffer needs this many bytes after the block, because it is accessed in 64-bit words. */
  static final int PADDING_BYTES = Long.BYTES;

  static final int PACKED_BITS = Long.SIZE - 7;
  static final int HEADER_BYTES = 10;
  static final int MAX_BYTES = HEADER_BYTES + MAX_ENTRIES * Integer.BYTES;

  private static final int FIRST_ENTRY_OFFSET = 4;
  private static final int WIDTH_OFFSET = 8;
  private static final int SHIFT_OFFSET = 9;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PostingBlock() {}

  /** Encodes the first count entries into block, and returns its length in bytes. */
  static int encodeBlock(int[] entries, int count, byte[] block) {
    int differenceBits = 0;
    for (int i = 1; i < count; i++) {
      differenceBits |= entries[i] - entries[i - 1];
    }
    // Without tombstones every difference is even, and its low bit is not stored.
    int shift = ~differenceBits & 1;
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(differenceBits >>> shift);
    INT_VIEW.set(block, FIRST_ENTRY_OFFSET, entries[0]);
    block[WIDTH_OFFSET] = (byte) width;
    block[SHIFT_OFFSET] = (byte) shift;
    int length = HEADER_BYTES;
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int i = 1; i < count; i++) {
      pendingBits |= (long) ((entries[i] - entries[i - 1]) >>> shift) << pendingBitCount;
      pendingBitCount += width;
      LONG_VIEW.set(block, length, pendingBits);
      length += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
    length += pendingBitCount > 0 ? 1 : 0;
    INT_VIEW.set(block, 0, computeChecksum(block, length));
    return length;
  }

  static boolean hasValidChecksum(byte[] block, int length) {
    return (int) INT_VIEW.get(block, 0) == computeChecksum(block, length);
  }

  static int getFirstEntry(byte[] block) {
    return (int) INT_VIEW.get(block, FIRST_ENTRY_OFFSET);
  }

  static int getWidth(byte[] block) {
    return block[WIDTH_OFFSET];
  }

  static int getShift(byte[] block) {
    return block[SHIFT_OFFSET];
  }

  /** Returns entry entryIndex + 1 minus entry entryIndex; undefined for the last entry. */
  static int getDifference(byte[] block, int entryIndex, int width, int shift) {
    return ((int) getPackedDifferences(block, entryIndex * width) & ((1 << width) - 1)) << shift;
  }

  /** Returns at least {@link #PACKED_BITS} bits of differences, starting at bitOffset. */
  static long getPackedDifferences(byte[] block, int bitOffset) {
    return (long) LONG_VIEW.get(block, HEADER_BYTES + (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  private static int computeChecksum(byte[] block, int length) {
    return Storage.computeChecksum(block, Integer.BYTES, length - Integer.BYTES);
  }
}
