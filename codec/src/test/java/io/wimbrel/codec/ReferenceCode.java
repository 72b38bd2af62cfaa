package io.wimbrel.codec;

import java.util.SplittableRandom;

/**
 * The product-matrix code as docs/formats/piece.md defines it: a dense generator, found by Gaussian
 * elimination. It shares no code with the production classes.
 */
final class ReferenceCode {
  private static final int DIMENSION = 90;

  /** For each source and target index, F(x_source, x_target) in terms of the data sub-blocks. */
  private static final int[][][] GENERATOR = createGenerator();

  private ReferenceCode() {}

  static int multiplyElements(int left, int right) {
    int product = 0;
    for (int bit = 7; bit >= 0; bit--) {
      product = (product << 1) ^ ((product >>> 7) * 0x11d) ^ (((right >>> bit) & 1) * left);
    }
    return product;
  }

  /** Returns the contribution of sourceIndex to targetIndex, given the 90 data sub-blocks. */
  static byte[] computeContribution(byte[][] dataSubBlocks, int sourceIndex, int targetIndex) {
    byte[] sum = new byte[dataSubBlocks[0].length];
    for (int row = 0; row < DIMENSION; row++) {
      for (int position = 0; position < sum.length; position++) {
        sum[position] ^=
            (byte)
                multiplyElements(
                    dataSubBlocks[row][position] & 0xff, GENERATOR[sourceIndex][targetIndex][row]);
      }
    }
    return sum;
  }

  /** Returns the sub-blocks of the pieces in pieceMask, by piece. */
  static byte[][] computeSubBlocks(byte[][] dataSubBlocks, long pieceMask) {
    byte[][] subBlocks = new byte[9 * Long.bitCount(pieceMask)][];
    int row = 0;
    for (int index = 0; index < 49; index++) {
      for (int spare = 40; spare < 49 && (pieceMask >>> index & 1) != 0; spare++) {
        subBlocks[row++] = computeContribution(dataSubBlocks, index, spare);
      }
    }
    return subBlocks;
  }

  /** Returns count random indexes of candidateMask. */
  static long choosePieces(SplittableRandom random, long candidateMask, int count) {
    long mask = 0;
    while (Long.bitCount(mask) < count) {
      mask |= 1L << random.nextInt(49) & candidateMask;
    }
    return mask;
  }

  private static int raiseElement(int base, int exponent) {
    int power = 1;
    for (int count = 0; count < exponent; count++) {
      power = multiplyElements(power, base);
    }
    return power;
  }

  /** Returns F(x_source, x_target) in terms of the 45 coefficients of P and the 45 of Q. */
  private static int[] evaluateMonomials(int source, int target) {
    int[] values = new int[DIMENSION];
    int column = 0;
    for (int low = 0; low < 9; low++) {
      for (int high = low; high < 9; high++, column++) {
        values[column] = raiseElement(2, (source * low + target * high) % 255);
        if (low != high) {
          values[column] ^= raiseElement(2, (source * high + target * low) % 255);
        }
        values[45 + column] = multiplyElements(values[column], raiseElement(2, 9 * source % 255));
      }
    }
    return values;
  }

  /** Applies column operations until the data sub-blocks are the unit vectors. */
  private static int[][][] createGenerator() {
    int[][][] generator = new int[49][49][];
    int[][] rows = new int[49 * 49][];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = evaluateMonomials(row / 49, row % 49);
      generator[row / 49][row % 49] = rows[row];
    }
    for (int unit = 0; unit < DIMENSION; unit++) {
      int[] dataRow = generator[unit / 9][40 + unit % 9];
      for (int donor = unit + 1; dataRow[unit] == 0; donor++) {
        for (int[] row : rows) {
          row[unit] ^= row[donor];
        }
      }
      int[] factors = dataRow.clone();
      int inverse = raiseElement(factors[unit], 254);
      for (int[] row : rows) {
        int scaled = multiplyElements(row[unit], inverse);
        for (int column = 0; column < DIMENSION; column++) {
          row[column] ^= multiplyElements(scaled, factors[column]);
        }
        row[unit] = scaled;
      }
    }
    return generator;
  }
}
