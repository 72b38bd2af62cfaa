package io.wimbrel.codec;

import static io.wimbrel.codec.Fingerprinter.FINGERPRINT_BYTES;
import static io.wimbrel.codec.ProductMatrix.DATA_MASK;
import static io.wimbrel.codec.ProductMatrix.DATA_SUB_BLOCKS;
import static io.wimbrel.codec.ProductMatrix.MAX_PIECES;
import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;

import java.util.Arrays;

/**
 * The fingerprints of all sub-blocks of a chunk, which follow from those of its data sub-blocks.
 */
final class FingerprintTable {
  private static final int SUB_BLOCKS = MAX_PIECES * SUB_BLOCK_COUNT;

  /** For each data sub-block, its coefficient in each sub-block of each piece. */
  private static final byte[][] GENERATOR = computeGenerator();

  /** Row i holds byte i of every fingerprint, so that the rows are long enough for a kernel. */
  private final byte[][] rows = new byte[FINGERPRINT_BYTES][SUB_BLOCKS];

  /** Takes the concatenated fingerprints of the data sub-blocks. */
  FingerprintTable(byte[] dataFingerprints) {
    byte[] matrix = new byte[dataFingerprints.length];
    for (int index = 0; index < matrix.length; index++) {
      matrix[index % FINGERPRINT_BYTES * DATA_SUB_BLOCKS + index / FINGERPRINT_BYTES] =
          dataFingerprints[index];
    }
    VectorKernels.PREFERRED.multiplyMatrix(matrix, GENERATOR, rows, 0, SUB_BLOCKS);
  }

  /** Returns the concatenated fingerprints of a piece's sub-blocks. */
  byte[] getPieceFingerprints(int pieceIndex) {
    byte[] fingerprints = new byte[SUB_BLOCK_COUNT * FINGERPRINT_BYTES];
    for (int index = 0; index < fingerprints.length; index++) {
      fingerprints[index] =
          rows[index % FINGERPRINT_BYTES][pieceIndex * SUB_BLOCK_COUNT + index / FINGERPRINT_BYTES];
    }
    return fingerprints;
  }

  /** Returns the concatenated fingerprints of a piece's contributions to targetMask. */
  byte[] computeContributionFingerprints(int sourceIndex, long targetMask) {
    byte[] pieceFingerprints = getPieceFingerprints(sourceIndex);
    int[] targets = PieceMasks.toIndexes(targetMask);
    byte[] fingerprints = new byte[targets.length * FINGERPRINT_BYTES];
    for (int target = 0; target < targets.length; target++) {
      ProductMatrix.computeContribution(
          pieceFingerprints,
          FINGERPRINT_BYTES,
          targets[target],
          fingerprints,
          target * FINGERPRINT_BYTES);
    }
    return fingerprints;
  }

  private static byte[][] computeGenerator() {
    byte[][] subBlocks = new byte[SUB_BLOCKS][DATA_SUB_BLOCKS];
    for (int index = 0; index < DATA_SUB_BLOCKS; index++) {
      subBlocks[index][index] = 1;
    }
    ProductMatrix.createConversion(
            new ScalarKernel(), DATA_MASK, ((1L << MAX_PIECES) - 1) & ~DATA_MASK)
        .computeRows(
            Rows.wrapArrays(Arrays.copyOf(subBlocks, DATA_SUB_BLOCKS)),
            Rows.wrapArrays(Arrays.copyOfRange(subBlocks, DATA_SUB_BLOCKS, SUB_BLOCKS)),
            DATA_SUB_BLOCKS);
    byte[][] generator = new byte[DATA_SUB_BLOCKS][SUB_BLOCKS];
    for (int row = 0; row < DATA_SUB_BLOCKS; row++) {
      for (int column = 0; column < SUB_BLOCKS; column++) {
        generator[row][column] = subBlocks[column][row];
      }
    }
    return generator;
  }
}
