package io.wimbrel.codec;

import static io.wimbrel.codec.GaloisField.multiplyElements;
import static io.wimbrel.codec.ProductMatrix.COLUMN_DIMENSION;
import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;
import static io.wimbrel.codec.ProductMatrix.removeElement;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds count pieces of the product-matrix code from the contributions of 19 - count sources.
 * Each target needs 18 contributions, and the other targets supply the rest. Those mutual
 * contributions are the unknowns of a linear system.
 */
final class RepairSystem {
  static final int MAX_TARGET_COUNT = SUB_BLOCK_COUNT;

  private final int[] sourcePoints;
  private final int[] targetPoints;

  /** For each target, its contributions to the other targets in terms of the 18 that it needs. */
  private final byte[][] mutualMatrices;

  private final byte @Nullable [] inverse;

  RepairSystem(long sourceMask, long targetMask) {
    int targetCount = Long.bitCount(targetMask);
    if (targetCount < 1 || targetCount > MAX_TARGET_COUNT) {
      throw new IllegalArgumentException(
          "targetMask must select 1 to %d pieces, but was %#x"
              .formatted(MAX_TARGET_COUNT, targetMask));
    }
    ProductMatrix.requireIndexes(sourceMask, getSourceCount(targetCount), targetMask);
    sourcePoints = ProductMatrix.toPoints(PieceMasks.toIndexes(sourceMask));
    targetPoints = ProductMatrix.toPoints(PieceMasks.toIndexes(targetMask));
    int otherCount = targetCount - 1;
    int size = targetCount * otherCount;
    byte[] system = new byte[size * size];
    mutualMatrices = new byte[targetCount][];
    for (int target = 0; target < targetCount; target++) {
      mutualMatrices[target] = computeTargetMatrix(target, removeElement(targetPoints, target));
      for (int other = 0; other < otherCount; other++) {
        int equation = target * otherCount + other;
        system[equation * size + equation] = 1;
        for (int donor = 0; donor < otherCount; donor++) {
          system[equation * size + getIncomingUnknown(target, donor)] =
              mutualMatrices[target][other * COLUMN_DIMENSION + sourcePoints.length + donor];
        }
      }
    }
    inverse = Matrices.invertMatrix(system, size);
  }

  static int getSourceCount(int targetCount) {
    return COLUMN_DIMENSION + 1 - targetCount;
  }

  boolean isSolvable() {
    return inverse != null;
  }

  /**
   * Returns the program whose inputs are the contributions, by source and then by target, and whose
   * outputs are the sub-blocks of the targets.
   */
  CodingProgram createProgram(CodingKernel kernel) {
    if (inverse == null) {
      throw new IllegalStateException(
          "the contributions of these sources do not determine the targets");
    }
    int sourceCount = sourcePoints.length;
    int targetCount = targetPoints.length;
    int otherCount = targetCount - 1;
    CodingProgram.Builder program =
        new CodingProgram.Builder(kernel, targetCount * sourceCount, targetCount * SUB_BLOCK_COUNT);
    int[] constantSlots = program.allocateSlots(targetCount * otherCount);
    int[] unknownSlots = program.allocateSlots(constantSlots.length);
    if (otherCount > 0) {
      for (int target = 0; target < targetCount; target++) {
        byte[] matrix = new byte[otherCount * sourceCount];
        for (int other = 0; other < otherCount; other++) {
          System.arraycopy(
              mutualMatrices[target],
              other * COLUMN_DIMENSION,
              matrix,
              other * sourceCount,
              sourceCount);
        }
        program.addProduct(
            matrix,
            listContributionSlots(target),
            Arrays.copyOfRange(constantSlots, target * otherCount, (target + 1) * otherCount));
      }
      program.addProduct(inverse, constantSlots, unknownSlots);
    }
    for (int target = 0; target < targetCount; target++) {
      int[] inputSlots = Arrays.copyOf(listContributionSlots(target), COLUMN_DIMENSION);
      for (int donor = 0; donor < otherCount; donor++) {
        inputSlots[sourceCount + donor] = unknownSlots[getIncomingUnknown(target, donor)];
      }
      int firstSlot = program.getOutputSlot(target * SUB_BLOCK_COUNT);
      program.addProduct(
          computeTargetMatrix(target, ProductMatrix.getSparePoints()),
          inputSlots,
          IntStream.range(firstSlot, firstSlot + SUB_BLOCK_COUNT).toArray());
    }
    return program.build();
  }

  private int[] listContributionSlots(int target) {
    return IntStream.range(0, sourcePoints.length)
        .map(source -> source * targetPoints.length + target)
        .toArray();
  }

  /** Returns the index of the contribution to target from the other target at position donor. */
  private int getIncomingUnknown(int target, int donor) {
    int otherCount = targetPoints.length - 1;
    return donor < target ? donor * otherCount + target - 1 : (donor + 1) * otherCount + target;
  }

  /**
   * Returns the matrix that computes F(x_t, y) for each y of points, from the contributions F(x,
   * x_t) of the sources and then of the other targets. By symmetry, F(x_t, x) is the remainder of
   * F(x, x_t) modulo x^9 + x_t^9.
   */
  private byte[] computeTargetMatrix(int target, int[] points) {
    byte[] matrix = new byte[points.length * COLUMN_DIMENSION];
    int[] donorPoints = Arrays.copyOf(sourcePoints, COLUMN_DIMENSION);
    int[] otherPoints = removeElement(targetPoints, target);
    System.arraycopy(otherPoints, 0, donorPoints, sourcePoints.length, otherPoints.length);
    int[] product = multiplyLinearFactors(donorPoints);
    int scale = ProductMatrix.computeScale(targetPoints[target]);
    int[] basis = new int[COLUMN_DIMENSION + 1];
    for (int column = 0; column < COLUMN_DIMENSION; column++) {
      int donorPoint = donorPoints[column];
      for (int degree = COLUMN_DIMENSION - 1; degree >= 0; degree--) {
        basis[degree] = product[degree + 1] ^ multiplyElements(donorPoint, basis[degree + 1]);
      }
      for (int degree = 0; degree < SUB_BLOCK_COUNT; degree++) {
        basis[degree] ^= multiplyElements(scale, basis[SUB_BLOCK_COUNT + degree]);
      }
      int factor = GaloisField.getPower(-Matrices.sumDifferenceLogarithms(donorPoint, donorPoints));
      for (int row = 0; row < points.length; row++) {
        int value = 0;
        for (int degree = SUB_BLOCK_COUNT - 1; degree >= 0; degree--) {
          value = multiplyElements(points[row], value) ^ basis[degree];
        }
        matrix[row * COLUMN_DIMENSION + column] = (byte) multiplyElements(factor, value);
      }
    }
    return matrix;
  }

  /** Returns the coefficients, lowest degree first, of the product of (x - root) over roots. */
  private static int[] multiplyLinearFactors(int[] roots) {
    int[] product = new int[roots.length + 1];
    product[0] = 1;
    for (int root : roots) {
      for (int degree = roots.length; degree > 0; degree--) {
        product[degree] = product[degree - 1] ^ multiplyElements(root, product[degree]);
      }
      product[0] = multiplyElements(root, product[0]);
    }
    return product;
  }
}
