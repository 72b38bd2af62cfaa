package io.wimbrel.codec;

import static io.wimbrel.codec.GaloisField.getLogarithm;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Small matrices over GF(2^8), stored row by row. */
final class Matrices {
  private Matrices() {}

  /**
   * Returns the Lagrange matrix that converts a polynomial's values at the distinct sourcePoints to
   * its values at targetPoints.
   */
  static byte[] computeInterpolation(int[] sourcePoints, int[] targetPoints) {
    int columnCount = sourcePoints.length;
    int[] denominators = new int[columnCount];
    for (int column = 0; column < columnCount; column++) {
      denominators[column] = sumDifferenceLogarithms(sourcePoints[column], sourcePoints);
    }
    byte[] matrix = new byte[targetPoints.length * columnCount];
    for (int row = 0; row < targetPoints.length; row++) {
      int numerator = sumDifferenceLogarithms(targetPoints[row], sourcePoints);
      for (int column = 0; column < columnCount; column++) {
        int difference = targetPoints[row] ^ sourcePoints[column];
        if (difference == 0) {
          Arrays.fill(matrix, row * columnCount, (row + 1) * columnCount, (byte) 0);
          matrix[row * columnCount + column] = 1;
          break;
        }
        matrix[row * columnCount + column] =
            (byte)
                GaloisField.getPower(numerator - getLogarithm(difference) - denominators[column]);
      }
    }
    return matrix;
  }

  /** Returns the logarithm of the product of (point - other) over the other points. */
  static int sumDifferenceLogarithms(int point, int[] points) {
    int sum = 0;
    for (int other : points) {
      if (other != point) {
        sum += getLogarithm(point ^ other);
      }
    }
    return sum;
  }

  /** Returns the inverse of a matrix of size rows and columns, or null if it is singular. */
  static byte @Nullable [] invertMatrix(byte[] matrix, int size) {
    byte[][] rows = new byte[size][2 * size];
    for (int row = 0; row < size; row++) {
      System.arraycopy(matrix, row * size, rows[row], 0, size);
      rows[row][size + row] = 1;
    }
    for (int column = 0; column < size; column++) {
      int pivotRow = column;
      while (rows[pivotRow][column] == 0) {
        if (++pivotRow == size) {
          return null;
        }
      }
      byte[] pivot = new byte[2 * size];
      int scale = GaloisField.invertElement(rows[pivotRow][column] & 0xff);
      GaloisField.addMultiple(scale, rows[pivotRow], 0, pivot, 0, pivot.length);
      rows[pivotRow] = rows[column];
      rows[column] = pivot;
      for (int row = 0; row < size; row++) {
        if (row != column && rows[row][column] != 0) {
          GaloisField.addMultiple(
              rows[row][column] & 0xff, pivot, column, rows[row], column, pivot.length - column);
        }
      }
    }
    byte[] inverse = new byte[size * size];
    for (int row = 0; row < size; row++) {
      System.arraycopy(rows[row], size, inverse, row * size, size);
    }
    return inverse;
  }
}
