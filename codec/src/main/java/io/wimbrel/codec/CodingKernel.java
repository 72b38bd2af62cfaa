package io.wimbrel.codec;

/** Multiplies a coefficient matrix by byte rows over GF(2^8). */
interface CodingKernel {
  /**
   * For each position from start to end, exclusive, sets outputs[row][position] to the sum over
   * columns of matrix[row * inputs.length + column] * inputs[column][position]. No array may be
   * both an input and an output.
   */
  void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end);
}
