package io.wimbrel.codec;

import static io.wimbrel.codec.GaloisField.invertElement;
import static io.wimbrel.codec.GaloisField.multiplyElements;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The algebra of the product-matrix code; see docs/formats/piece.md. A chunk is the polynomial F(x,
 * y) = P(x, y) + x^9 Q(x, y), where P and Q are symmetric and of degree 8 in each variable.
 * Sub-block s of piece i is F(x_i, x_(40 + s)), with the point x_i = 2^i.
 *
 * <p>Programs take and return whole pieces as consecutive rows, one for each sub-block.
 */
final class ProductMatrix {
  static final int DATA_PIECES = 10;
  static final int SUB_BLOCK_COUNT = DATA_PIECES - 1;
  static final int DATA_SUB_BLOCKS = DATA_PIECES * SUB_BLOCK_COUNT;
  static final long DATA_MASK = (1L << DATA_PIECES) - 1;
  static final int FIRST_SPARE_INDEX = 40;
  static final int MAX_PIECES = FIRST_SPARE_INDEX + SUB_BLOCK_COUNT;

  /** The number of values that determine F(x, y) for one y. */
  static final int COLUMN_DIMENSION = 2 * SUB_BLOCK_COUNT;

  private static final int[] SPARE_POINTS =
      toPoints(IntStream.range(FIRST_SPARE_INDEX, MAX_PIECES).toArray());

  /** By target index. */
  private static final List<RowMultiplier> CONTRIBUTION_MULTIPLIERS =
      IntStream.range(0, MAX_PIECES)
          .mapToObj(
              index -> Matrices.computeInterpolation(SPARE_POINTS, toPoints(new int[] {index})))
          .map(matrix -> VectorKernels.PREFERRED.prepareMatrix(matrix, SUB_BLOCK_COUNT))
          .toList();

  private ProductMatrix() {}

  /** Returns the program that computes the pieces in targetMask from the 10 in sourceMask. */
  static CodingProgram createConversion(CodingKernel kernel, long sourceMask, long targetMask) {
    requireIndexes(sourceMask, DATA_PIECES, targetMask);
    int[] points = toPoints(PieceMasks.toIndexes(sourceMask));
    int[] targetPoints = toPoints(PieceMasks.toIndexes(targetMask));
    CodingProgram.Builder program =
        new CodingProgram.Builder(kernel, DATA_SUB_BLOCKS, targetPoints.length * SUB_BLOCK_COUNT);
    int[][] quotientSlots = addQuotientSteps(program, points, addPairSteps(program, points));
    // F(x_t, y) is the sum over nine sources of L_i(x_t) (F(x_i, y) + (x_i^9 + x_t^9) Q(x_i, y)).
    byte[] weights =
        Matrices.computeInterpolation(Arrays.copyOf(points, SUB_BLOCK_COUNT), targetPoints);
    byte[] matrix = new byte[targetPoints.length * COLUMN_DIMENSION];
    for (int target = 0; target < targetPoints.length; target++) {
      for (int source = 0; source < SUB_BLOCK_COUNT; source++) {
        byte weight = weights[target * SUB_BLOCK_COUNT + source];
        int scale = computeScale(points[source]) ^ computeScale(targetPoints[target]);
        matrix[target * COLUMN_DIMENSION + source] = weight;
        matrix[target * COLUMN_DIMENSION + SUB_BLOCK_COUNT + source] =
            (byte) multiplyElements(weight & 0xff, scale);
      }
    }
    RowMultiplier multiplier = program.prepareMatrix(matrix, COLUMN_DIMENSION);
    for (int subBlock = 0; subBlock < SUB_BLOCK_COUNT; subBlock++) {
      int[] inputSlots = new int[COLUMN_DIMENSION];
      for (int source = 0; source < SUB_BLOCK_COUNT; source++) {
        inputSlots[source] = source * SUB_BLOCK_COUNT + subBlock;
        inputSlots[SUB_BLOCK_COUNT + source] = quotientSlots[source][subBlock];
      }
      int[] outputSlots = new int[targetPoints.length];
      for (int target = 0; target < outputSlots.length; target++) {
        outputSlots[target] = program.getOutputSlot(target * SUB_BLOCK_COUNT + subBlock);
      }
      program.addProduct(multiplier, inputSlots, outputSlots);
    }
    return program.build();
  }

  /** Returns, for each source i, the slots of F(x_i, x_j) + F(x_j, x_i) for the other sources j. */
  private static int[][] addPairSteps(CodingProgram.Builder program, int[] points) {
    int[][] pairSlots = new int[DATA_PIECES][SUB_BLOCK_COUNT];
    int[] termSlots = program.allocateSlots(SUB_BLOCK_COUNT);
    for (int source = 0; source < DATA_PIECES; source++) {
      for (int earlier = 0; earlier < source; earlier++) {
        pairSlots[source][earlier] = pairSlots[earlier][source - 1];
      }
      int laterCount = SUB_BLOCK_COUNT - source;
      System.arraycopy(program.allocateSlots(laterCount), 0, pairSlots[source], source, laterCount);
      int[] outputSlots = pairSlots[source].clone();
      System.arraycopy(termSlots, 0, outputSlots, 0, source);
      program.addProduct(
          Matrices.computeInterpolation(SPARE_POINTS, removeElement(points, source)),
          IntStream.range(source * SUB_BLOCK_COUNT, (source + 1) * SUB_BLOCK_COUNT).toArray(),
          outputSlots);
      program.addAccumulation(
          Arrays.copyOf(termSlots, source), Arrays.copyOf(pairSlots[source], source));
    }
    return pairSlots;
  }

  /**
   * Returns, for each of the first nine sources i, the slots of Q(x_i, x_s) for the spare indexes
   * s. By symmetry, the sum of a pair is (x_i^9 + x_j^9) Q(x_i, x_j).
   */
  private static int[][] addQuotientSteps(
      CodingProgram.Builder program, int[] points, int[][] pairSlots) {
    int[][] quotientSlots = new int[SUB_BLOCK_COUNT][];
    for (int source = 0; source < SUB_BLOCK_COUNT; source++) {
      int[] otherPoints = removeElement(points, source);
      byte[] matrix = Matrices.computeInterpolation(otherPoints, SPARE_POINTS);
      for (int column = 0; column < SUB_BLOCK_COUNT; column++) {
        int factor =
            invertElement(computeScale(points[source]) ^ computeScale(otherPoints[column]));
        for (int cell = column; cell < matrix.length; cell += SUB_BLOCK_COUNT) {
          matrix[cell] = (byte) multiplyElements(matrix[cell] & 0xff, factor);
        }
      }
      quotientSlots[source] = program.allocateSlots(SUB_BLOCK_COUNT);
      program.addProduct(matrix, pairSlots[source], quotientSlots[source]);
    }
    return quotientSlots;
  }

  /**
   * Returns the program that computes one sub-block of each piece in targetMask from the same
   * sub-block of the 18 pieces in sourceMask.
   */
  static CodingProgram createColumnDecoding(CodingKernel kernel, long sourceMask, long targetMask) {
    requireIndexes(sourceMask, COLUMN_DIMENSION, targetMask);
    int targetCount = Long.bitCount(targetMask);
    var program = new CodingProgram.Builder(kernel, COLUMN_DIMENSION, targetCount);
    program.addProduct(
        Matrices.computeInterpolation(
            toPoints(PieceMasks.toIndexes(sourceMask)), toPoints(PieceMasks.toIndexes(targetMask))),
        IntStream.range(0, COLUMN_DIMENSION).toArray(),
        IntStream.range(0, targetCount).map(program::getOutputSlot).toArray());
    return program.build();
  }

  /**
   * Writes a piece's contribution to targetIndex to output from outputOffset.
   *
   * @param subBlocks the same byteCount bytes of each sub-block, concatenated
   */
  static void computeContribution(
      byte[] subBlocks, int byteCount, int targetIndex, byte[] output, int outputOffset) {
    CONTRIBUTION_MULTIPLIERS
        .get(targetIndex)
        .multiplyRows(
            Rows.splitArray(subBlocks, 0, byteCount, SUB_BLOCK_COUNT),
            Rows.splitArray(output, outputOffset, 0, 1),
            0,
            byteCount);
  }

  static void requireIndexes(long sourceMask, int sourceCount, long targetMask) {
    if (Long.bitCount(sourceMask) != sourceCount
        || (sourceMask & targetMask) != 0
        || (sourceMask | targetMask) >>> MAX_PIECES != 0) {
      throw new IllegalArgumentException(
          "sourceMask must select %d pieces outside targetMask, all below %d, but sourceMask was %#x and targetMask was %#x"
              .formatted(sourceCount, MAX_PIECES, sourceMask, targetMask));
    }
  }

  static int[] getSparePoints() {
    return SPARE_POINTS.clone();
  }

  static int[] toPoints(int[] pieceIndexes) {
    int[] points = new int[pieceIndexes.length];
    Arrays.setAll(points, position -> GaloisField.getPower(pieceIndexes[position]));
    return points;
  }

  /** Returns point^9, which differs for all piece indexes below 85. */
  static int computeScale(int point) {
    return GaloisField.getPower(SUB_BLOCK_COUNT * GaloisField.getLogarithm(point));
  }

  static int[] removeElement(int[] elements, int position) {
    int[] remaining = Arrays.copyOf(elements, elements.length - 1);
    System.arraycopy(elements, position + 1, remaining, position, remaining.length - position);
    return remaining;
  }
}
