package io.wimbrel.codec;

import java.util.Arrays;

/** The reference kernel: one table lookup per byte and coefficient. */
final class ScalarKernel implements CodingKernel {
  @Override
  public RowMultiplier prepareMatrix(byte[] matrix, int columnCount) {
    return (inputs, outputs, start, end) -> multiplyRows(matrix, inputs, outputs, start, end);
  }

  static void multiplyRows(byte[] matrix, Rows inputs, Rows outputs, int start, int end) {
    int columnCount = inputs.getCount();
    for (int row = 0; row < outputs.getCount(); row++) {
      byte[] output = outputs.arrays()[row];
      int outputStart = outputs.offsets()[row] + start;
      Arrays.fill(output, outputStart, outputStart + end - start, (byte) 0);
      for (int column = 0; column < columnCount; column++) {
        GaloisField.addMultiple(
            matrix[row * columnCount + column] & 0xff,
            inputs.arrays()[column],
            inputs.offsets()[column] + start,
            output,
            outputStart,
            end - start);
      }
    }
  }
}
