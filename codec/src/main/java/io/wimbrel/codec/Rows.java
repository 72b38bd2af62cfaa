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

  int getCount() {
    return arrays.length;
  }

  void setRow(int row, byte[] array, int offset) {
    arrays[row] = array;
    offsets[row] = offset;
  }
}
