package io.wimbrel.codec;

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
  private static final int STEP_BYTES = 2 * LANE_COUNT;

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

  static void multiplyRows(byte[] matrix, Rows inputs, Rows outputs, int start, int end) {
    if (end - start < STEP_BYTES || LANE_COUNT < 16 || outputs.getCount() == 0) {
      ScalarKernel.multiplyRows(matrix, inputs, outputs, start, end);
      return;
    }
    int wholeStepEnd = end - (end - start) % STEP_BYTES;
    for (int block = start; block < wholeStepEnd; block += RowPrefetcher.WINDOW_BYTES) {
      int blockEnd = Math.min(block + RowPrefetcher.WINDOW_BYTES, wholeStepEnd);
      RowPrefetcher.prefetchRange(inputs, outputs, block, blockEnd);
      multiplyBlock(matrix, inputs, outputs, block, blockEnd);
    }
    if (wholeStepEnd < end) {
      multiplyBlock(matrix, inputs, outputs, end - STEP_BYTES, end);
    }
  }

  private static void multiplyBlock(byte[] matrix, Rows inputs, Rows outputs, int start, int end) {
    int row = 0;
    for (; outputs.getCount() - row > 2; row += 4) {
      multiplyFourRows(matrix, inputs, outputs, row, start, end);
    }
    if (row < outputs.getCount()) {
      multiplyTwoRows(matrix, inputs, outputs, row, start, end);
    }
  }

  private static void multiplyFourRows(
      byte[] matrix, Rows inputs, Rows outputs, int row0, int start, int end) {
    int row1 = Math.min(row0 + 1, outputs.getCount() - 1);
    int row2 = Math.min(row0 + 2, outputs.getCount() - 1);
    int row3 = Math.min(row0 + 3, outputs.getCount() - 1);
    int columnCount = inputs.getCount();
    for (int position = start; position < end; position += STEP_BYTES) {
      ByteVector firstSum0 = ByteVector.zero(SPECIES);
      ByteVector secondSum0 = ByteVector.zero(SPECIES);
      ByteVector firstSum1 = ByteVector.zero(SPECIES);
      ByteVector secondSum1 = ByteVector.zero(SPECIES);
      ByteVector firstSum2 = ByteVector.zero(SPECIES);
      ByteVector secondSum2 = ByteVector.zero(SPECIES);
      ByteVector firstSum3 = ByteVector.zero(SPECIES);
      ByteVector secondSum3 = ByteVector.zero(SPECIES);
      for (int column = 0; column < columnCount; column++) {
        ByteVector first =
            ByteVector.fromArray(
                SPECIES, inputs.arrays()[column], inputs.offsets()[column] + position);
        ByteVector second =
            ByteVector.fromArray(
                SPECIES, inputs.arrays()[column], inputs.offsets()[column] + position + LANE_COUNT);
        ByteVector firstHigh = first.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector secondHigh = second.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        long offset = (matrix[row0 * columnCount + column] & 0xffL) * STEP_BYTES;
        ByteVector lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        ByteVector highTable =
            ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum0 =
            firstSum0
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum0 =
            secondSum0
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
        offset = (matrix[row1 * columnCount + column] & 0xffL) * STEP_BYTES;
        lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum1 =
            firstSum1
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum1 =
            secondSum1
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
        offset = (matrix[row2 * columnCount + column] & 0xffL) * STEP_BYTES;
        lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum2 =
            firstSum2
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum2 =
            secondSum2
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
        offset = (matrix[row3 * columnCount + column] & 0xffL) * STEP_BYTES;
        lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum3 =
            firstSum3
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum3 =
            secondSum3
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
      }
      firstSum0.intoArray(outputs.arrays()[row0], outputs.offsets()[row0] + position);
      secondSum0.intoArray(outputs.arrays()[row0], outputs.offsets()[row0] + position + LANE_COUNT);
      firstSum1.intoArray(outputs.arrays()[row1], outputs.offsets()[row1] + position);
      secondSum1.intoArray(outputs.arrays()[row1], outputs.offsets()[row1] + position + LANE_COUNT);
      firstSum2.intoArray(outputs.arrays()[row2], outputs.offsets()[row2] + position);
      secondSum2.intoArray(outputs.arrays()[row2], outputs.offsets()[row2] + position + LANE_COUNT);
      firstSum3.intoArray(outputs.arrays()[row3], outputs.offsets()[row3] + position);
      secondSum3.intoArray(outputs.arrays()[row3], outputs.offsets()[row3] + position + LANE_COUNT);
    }
  }

  private static void multiplyTwoRows(
      byte[] matrix, Rows inputs, Rows outputs, int row0, int start, int end) {
    int row1 = Math.min(row0 + 1, outputs.getCount() - 1);
    int columnCount = inputs.getCount();
    for (int position = start; position < end; position += STEP_BYTES) {
      ByteVector firstSum0 = ByteVector.zero(SPECIES);
      ByteVector secondSum0 = ByteVector.zero(SPECIES);
      ByteVector firstSum1 = ByteVector.zero(SPECIES);
      ByteVector secondSum1 = ByteVector.zero(SPECIES);
      for (int column = 0; column < columnCount; column++) {
        ByteVector first =
            ByteVector.fromArray(
                SPECIES, inputs.arrays()[column], inputs.offsets()[column] + position);
        ByteVector second =
            ByteVector.fromArray(
                SPECIES, inputs.arrays()[column], inputs.offsets()[column] + position + LANE_COUNT);
        ByteVector firstHigh = first.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        ByteVector secondHigh = second.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        long offset = (matrix[row0 * columnCount + column] & 0xffL) * STEP_BYTES;
        ByteVector lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        ByteVector highTable =
            ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum0 =
            firstSum0
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum0 =
            secondSum0
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
        offset = (matrix[row1 * columnCount + column] & 0xffL) * STEP_BYTES;
        lowTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset, ORDER);
        highTable = ByteVector.fromMemorySegment(SPECIES, TABLES, offset + LANE_COUNT, ORDER);
        firstSum1 =
            firstSum1
                .lanewise(XOR, first.selectFrom(lowTable))
                .lanewise(XOR, firstHigh.selectFrom(highTable));
        secondSum1 =
            secondSum1
                .lanewise(XOR, second.selectFrom(lowTable))
                .lanewise(XOR, secondHigh.selectFrom(highTable));
      }
      firstSum0.intoArray(outputs.arrays()[row0], outputs.offsets()[row0] + position);
      secondSum0.intoArray(outputs.arrays()[row0], outputs.offsets()[row0] + position + LANE_COUNT);
      firstSum1.intoArray(outputs.arrays()[row1], outputs.offsets()[row1] + position);
      secondSum1.intoArray(outputs.arrays()[row1], outputs.offsets()[row1] + position + LANE_COUNT);
    }
  }

  private static MemorySegment createTables() {
    MemorySegment tables = Arena.global().allocate(256L * STEP_BYTES, 64);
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
