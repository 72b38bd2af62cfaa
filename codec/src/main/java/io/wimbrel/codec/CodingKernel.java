package io.wimbrel.codec;

/**
 * Multiplies a coefficient matrix by byte rows over GF(2^8). A matrix has one row for each output
 * and one column for each input, and is stored row by row.
 */
interface CodingKernel {
  /** Rows of at least this length take the fastest path of every kernel. */
  int MIN_VECTOR_BYTES = 256;

  RowMultiplier prepareMatrix(byte[] matrix, int columnCount);

  /** Uses matrix once, on the bytes from start to end, exclusive, of each array. */
  default void multiplyMatrix(
      byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    prepareMatrix(matrix, inputs.length)
        .multiplyRows(Rows.wrapArrays(inputs), Rows.wrapArrays(outputs), start, end);
  }
}
