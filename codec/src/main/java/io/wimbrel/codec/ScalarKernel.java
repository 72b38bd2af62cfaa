package io.wimbrel.codec;

import java.util.Arrays;

/** The reference kernel: one table lookup per byte and coefficient. */
final class ScalarKernel implements CodingKernel {
  private static final byte[] PRODUCTS = new byte[256 * 256];

  static {
    for (int index = 0; index < PRODUCTS.length; index++) {
      PRODUCTS[index] = (byte) GaloisField.multiplyElements(index >>> 8, index & 0xff);
    }
  }

  @Override
  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    for (int row = 0; row < outputs.length; row++) {
      byte[] output = outputs[row];
      Arrays.fill(output, start, end, (byte) 0);
      for (int column = 0; column < inputs.length; column++) {
        byte[] input = inputs[column];
        int tableOffset = (matrix[row * inputs.length + column] & 0xff) << 8;
        for (int position = start; position < end; position++) {
          output[position] ^= PRODUCTS[tableOffset + (input[position] & 0xff)];
        }
      }
    }
  }
}
