package io.wimbrel.codec;

import java.util.Arrays;

/** The operands of a kernel. Row i starts at offsets[i] in arrays[i]. */
@SuppressWarnings("ArrayRecordComponent")
record Rows(byte[][] arrays, int[] offsets) {
  /** Returns rowCount rows that the caller must set. */
  static Rows createUnset(int rowCount) {
    return wrapArrays(new byte[rowCount][]);
  }

  static Rows wrapArrays(byte[][] arrays) {
    return new Rows(arrays, new int[arrays.length]);
  }

  /** Returns rowCount rows of array, the first at offset and each next one stride bytes later. */
  static Rows splitArray(byte[] array, int offset, int stride, int rowCount) {
    Rows rows = createUnset(rowCount);
    Arrays.fill(rows.arrays, array);
    Arrays.setAll(rows.offsets, row -> offset + row * stride);
    return rows;
  }

  static Rows allocateRows(int rowCount, int rowBytes) {
    return splitArray(new byte[rowCount * rowBytes], 0, rowBytes, rowCount);
  }

  int getCount() {
    return arrays.length;
  }

  void setRow(int row, byte[] array, int offset) {
    arrays[row] = array;
    offsets[row] = offset;
  }

  /** Copies length bytes from start of each row to targetStart of the same row of target. */
  void copyRange(int start, Rows target, int targetStart, int length) {
    for (int row = 0; row < arrays.length; row++) {
      System.arraycopy(
          arrays[row],
          offsets[row] + start,
          target.arrays[row],
          target.offsets[row] + targetStart,
          length);
    }
  }
}
