package io.wimbrel.codec;

/** A matrix over GF(2^8) that a kernel has prepared for repeated use. Thread-safe. */
interface RowMultiplier {
  /**
   * For each position from start to end, exclusive, sets the outputs to the product of the matrix
   * and the inputs. No output may overlap another row.
   */
  void multiplyRows(Rows inputs, Rows outputs, int start, int end);
}
