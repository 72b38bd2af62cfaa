package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies with one vector table lookup per nibble. The row loops are unrolled by hand, because
 * the JIT compiler keeps vectors in registers only when they are local variables. No method of ours
 * takes or returns a vector: if it were not inlined, each call would allocate one.
 */
final class ShuffleKernel implements CodingKernel {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final ByteOrder ORDER = ByteOrder.nativeOrder();
  private static final int LANE_COUNT = SPECIES.length();
  private static final int SHORT_STEP_BYTES = 2 * LANE_COUNT;
  private static final int LONG_STEP_BYTES = 4 * LANE_COUNT;
  private static final int TABLE_PAIR_BYTES = 2 * LANE_COUNT;

  /**
   * For each coefficient, its products with the low and the high nibble. Each table repeats to fill
   * a vector, and selectFrom wraps indexes, so the other bits of an index need no masking. That
   * allows shifting int lanes; x86 has no shift of byte lanes.
   */
  private static final MemorySegment TABLES = createTables();

  @Override
  public RowMultiplier prepareMatrix(byte[] matrix, int columnCount) {
    return (inputs, outputs, start, end) -> multiplyRows(matrix, inputs, outputs, start, end);
  }

  /** Prefetches the inputs, which a single use finds in main memory. */
  @Override
  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    Rows inputRows = Rows.wrapArrays(inputs);
    Rows outputRows = Rows.wrapArrays(outputs);
    for (int next = start; next < end && outputs.length > 0; next += RowPrefetcher.WINDOW_BYTES) {
      int blockStart = Math.clamp(end - LONG_STEP_BYTES, start, next);
      int blockEnd = Math.min(next + RowPrefetcher.WINDOW_BYTES, end);
      RowPrefetcher.prefetchRange(inputRows, outputRows, blockStart, blockEnd);
      multiplyRows(matrix, inputRows, outputRows, blockStart, blockEnd);
    }
  }

  /** The last step of each row overlaps its predecessor. */
  static void multiplyRows(byte[] matrix, Rows inputs, Rows outputs, int start, int end) {
    if (LANE_COUNT < 16) {
      ScalarKernel.multiplyRows(matrix, inputs, outputs, start, end);
      return;
    }
    if (end - start < SHORT_STEP_BYTES) {
      multiplyPaddedRows(matrix, inputs, outputs, start, end);
      return;
    }
    for (int row = 0; row < outputs.getCount(); ) {
      int remainingRows = outputs.getCount() - row;
      if (end - start >= LONG_STEP_BYTES && (remainingRows == 3 || remainingRows > 4)) {
        multiplyThreeRows(matrix, inputs, outputs, row, start, end);
        row += 3;
      } else {
        multiplyTwoRows(matrix, inputs, outputs, row, start, end);
        row += 2;
      }
    }
  }

  private static void multiplyPaddedRows(
      byte[] matrix, Rows inputs, Rows outputs, int start, int end) {
    Rows paddedInputs = Rows.allocateRows(inputs.getCount(), SHORT_STEP_BYTES);
    Rows paddedOutputs = Rows.allocateRows(outputs.getCount(), SHORT_STEP_BYTES);
    inputs.copyRange(start, paddedInputs, 0, end - start);
    multiplyRows(matrix, paddedInputs, paddedOutputs, 0, SHORT_STEP_BYTES);
    paddedOutputs.copyRange(0, outputs, start, end - start);
  }

  private static void multiplyThreeRows(
      byte[] matrix, Rows inputs, Rows outputs, int row0, int start, int end) {
    int row1 = row0 + 1;
    int row2 = row0 + 2;
    int columnCount = inputs.getCount();
    for (int next = start; next < end; next += LONG_STEP_BYTES) {
      int position = Math.min(next, end - LONG_STEP_BYTES);
      ByteVector sum0A = ByteVector.zero(SPECIES);
      ByteVector sum0B = ByteVector.zero(SPECIES);
      ByteVector sum0C = ByteVector.zero(SPECIES);
      ByteVector sum0D = ByteVector.zero(SPECIES);
      ByteVector sum1A = ByteVector.zero(SPECIES);
      ByteVector sum1B = ByteVector.zero(SPECIES);
      ByteVector sum1C = ByteVector.zero(SPECIES);
      ByteVector sum1D = ByteVector.zero(SPECIES);
      ByteVector sum2A = ByteVector.zero(SPECIES);
      ByteVector sum2B = ByteVector.zero(SPECIES);
      ByteVector sum2C = ByteVector.zero(SPECIES);
      ByteVector sum2D = ByteVector.zero(SPECIES);
      for (int column = 0; column < columnCount; column++) {
        byte[] input = inputs.arrays()[column];
        int inputStart = inputs.offsets()[column] + position;
        ByteVector lowA = ByteVector.fromArray(SPECIES, input, inputStart);
        ByteVector lowB = ByteVector.fromArray(SPECIES, input, inputStart + LANE_COUNT);
        ByteVector lowC = ByteVector.fromArray(SPECIES, input, inputStart + 2 * LANE_COUNT);
        ByteVector lowD = ByteVector.fromArray(SPECIES, input, inputStart + 3 * LANE_COUNT);
        ByteVector highA = lowA.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector highB = lowB.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector highC = lowC.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector highD = lowD.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        long offset = (matrix[row0 * columnCount + column] & 0xffL) * TABLE_PAIR_BYTES;
        ByteVector lows = fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        ByteVector highs = fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        sum0A = sum0A.lanewise(XOR, lowA.selectFrom(lows)).lanewise(XOR, highA.selectFrom(highs));
        sum0B = sum0B.lanewise(XOR, lowB.selectFrom(lows)).lanewise(XOR, highB.selectFrom(highs));
        sum0C = sum0C.lanewise(XOR, lowC.selectFrom(lows)).lanewise(XOR, highC.selectFrom(highs));
        sum0D = sum0D.lanewise(XOR, lowD.selectFrom(lows)).lanewise(XOR, highD.selectFrom(highs));
        offset = (matrix[row1 * columnCount + column] & 0xffL) * TABLE_PAIR_BYTES;
        lows = fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highs = fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        sum1A = sum1A.lanewise(XOR, lowA.selectFrom(lows)).lanewise(XOR, highA.selectFrom(highs));
        sum1B = sum1B.lanewise(XOR, lowB.selectFrom(lows)).lanewise(XOR, highB.selectFrom(highs));
        sum1C = sum1C.lanewise(XOR, lowC.selectFrom(lows)).lanewise(XOR, highC.selectFrom(highs));
        sum1D = sum1D.lanewise(XOR, lowD.selectFrom(lows)).lanewise(XOR, highD.selectFrom(highs));
        offset = (matrix[row2 * columnCount + column] & 0xffL) * TABLE_PAIR_BYTES;
        lows = fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highs = fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        sum2A = sum2A.lanewise(XOR, lowA.selectFrom(lows)).lanewise(XOR, highA.selectFrom(highs));
        sum2B = sum2B.lanewise(XOR, lowB.selectFrom(lows)).lanewise(XOR, highB.selectFrom(highs));
        sum2C = sum2C.lanewise(XOR, lowC.selectFrom(lows)).lanewise(XOR, highC.selectFrom(highs));
        sum2D = sum2D.lanewise(XOR, lowD.selectFrom(lows)).lanewise(XOR, highD.selectFrom(highs));
      }
      byte[] output = outputs.arrays()[row0];
      int outputStart = outputs.offsets()[row0] + position;
      sum0A.intoArray(output, outputStart);
      sum0B.intoArray(output, outputStart + LANE_COUNT);
      sum0C.intoArray(output, outputStart + 2 * LANE_COUNT);
      sum0D.intoArray(output, outputStart + 3 * LANE_COUNT);
      output = outputs.arrays()[row1];
      outputStart = outputs.offsets()[row1] + position;
      sum1A.intoArray(output, outputStart);
      sum1B.intoArray(output, outputStart + LANE_COUNT);
      sum1C.intoArray(output, outputStart + 2 * LANE_COUNT);
      sum1D.intoArray(output, outputStart + 3 * LANE_COUNT);
      output = outputs.arrays()[row2];
      outputStart = outputs.offsets()[row2] + position;
      sum2A.intoArray(output, outputStart);
      sum2B.intoArray(output, outputStart + LANE_COUNT);
      sum2C.intoArray(output, outputStart + 2 * LANE_COUNT);
      sum2D.intoArray(output, outputStart + 3 * LANE_COUNT);
    }
  }

  private static void multiplyTwoRows(
      byte[] matrix, Rows inputs, Rows outputs, int row0, int start, int end) {
    int row1 = Math.min(row0 + 1, outputs.getCount() - 1);
    int columnCount = inputs.getCount();
    for (int next = start; next < end; next += SHORT_STEP_BYTES) {
      int position = Math.min(next, end - SHORT_STEP_BYTES);
      ByteVector sum0A = ByteVector.zero(SPECIES);
      ByteVector sum0B = ByteVector.zero(SPECIES);
      ByteVector sum1A = ByteVector.zero(SPECIES);
      ByteVector sum1B = ByteVector.zero(SPECIES);
      for (int column = 0; column < columnCount; column++) {
        byte[] input = inputs.arrays()[column];
        int inputStart = inputs.offsets()[column] + position;
        ByteVector lowA = ByteVector.fromArray(SPECIES, input, inputStart);
        ByteVector lowB = ByteVector.fromArray(SPECIES, input, inputStart + LANE_COUNT);
        ByteVector highA = lowA.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector highB = lowB.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        long offset = (matrix[row0 * columnCount + column] & 0xffL) * TABLE_PAIR_BYTES;
        ByteVector lows = fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        ByteVector highs = fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        sum0A = sum0A.lanewise(XOR, lowA.selectFrom(lows)).lanewise(XOR, highA.selectFrom(highs));
        sum0B = sum0B.lanewise(XOR, lowB.selectFrom(lows)).lanewise(XOR, highB.selectFrom(highs));
        offset = (matrix[row1 * columnCount + column] & 0xffL) * TABLE_PAIR_BYTES;
        lows = fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highs = fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        sum1A = sum1A.lanewise(XOR, lowA.selectFrom(lows)).lanewise(XOR, highA.selectFrom(highs));
        sum1B = sum1B.lanewise(XOR, lowB.selectFrom(lows)).lanewise(XOR, highB.selectFrom(highs));
      }
      byte[] output = outputs.arrays()[row0];
      int outputStart = outputs.offsets()[row0] + position;
      sum0A.intoArray(output, outputStart);
      sum0B.intoArray(output, outputStart + LANE_COUNT);
      output = outputs.arrays()[row1];
      outputStart = outputs.offsets()[row1] + position;
      sum1A.intoArray(output, outputStart);
      sum1B.intoArray(output, outputStart + LANE_COUNT);
    }
  }

  private static MemorySegment createTables() {
    MemorySegment tables = Arena.global().allocate(256L * TABLE_PAIR_BYTES, 64);
    long offset = 0;
    for (int coefficient = 0; coefficient < 256; coefficient++) {
      for (int shift = 0; shift <= 4; shift += 4) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
          int product = GaloisField.multiplyElements(coefficient, (lane & 0xf) << shift);
          tables.set(ValueLayout.JAVA_BYTE, offset++, (byte) product);
        }
      }
    }
    return tables;
  }
}
