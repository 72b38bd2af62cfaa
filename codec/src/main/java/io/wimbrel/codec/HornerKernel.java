package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies without byte shuffles. An output is a polynomial in 2 whose term of degree b is the
 * sum of the inputs with bit b set in their coefficient, and Horner's rule evaluates it. A batch of
 * up to 12 inputs forms three groups, and each block first tabulates all subset sums of each group,
 * so a term costs three loads. See journal/erasure-kernel.md.
 */
final class HornerKernel implements CodingKernel {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final ByteOrder ORDER = ByteOrder.nativeOrder();
  private static final int LANE_COUNT = SPECIES.length();
  private static final ByteVector ZERO = ByteVector.zero(SPECIES);
  private static final ByteVector REDUCTION =
      ByteVector.broadcast(SPECIES, (byte) GaloisField.POLYNOMIAL);

  /** The length of a table entry. Short blocks let the processor prefetch while it computes. */
  private static final int BLOCK_BYTES = 4 * LANE_COUNT;

  /** Shorter rows do not repay the computation of the entry offsets. */
  private static final int MIN_ROW_BYTES = 4 * BLOCK_BYTES;

  private static final int GROUP_COUNT = 3;
  private static final int MAX_GROUP_SIZE = 4;
  private static final int TABLE_BYTES = BLOCK_BYTES << MAX_GROUP_SIZE;
  private static final int ENTRIES_PER_ROW = Byte.SIZE * GROUP_COUNT;

  /**
   * The inputs from firstColumn to endColumn, exclusive, which fit the tables together.
   *
   * @param entryOffsets the offset of the table entry for each row, bit (highest first) and group
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int firstColumn, int endColumn, char[] entryOffsets) {}

  /**
   * The address space, through which the tables are accessed. With any other segment, the compiler
   * either checks each access or keeps each displacement in its own register.
   */
  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Changes no address, but proves its range to the compiler, which omits the bounds check. */
  private static final long ADDRESS_MASK = Long.MAX_VALUE >> 1;

  @Override
  public RowMultiplier prepareMatrix(byte[] matrix, int columnCount) {
    Batch[] batches = new Batch[Math.ceilDiv(columnCount, GROUP_COUNT * MAX_GROUP_SIZE)];
    for (int index = 0; index < batches.length; index++) {
      batches[index] =
          createBatch(
              matrix,
              columnCount,
              index * columnCount / batches.length,
              (index + 1) * columnCount / batches.length);
    }
    return (inputs, outputs, start, end) -> {
      if (end - start < BLOCK_BYTES) {
        ShuffleKernel.multiplyRows(matrix, inputs, outputs, start, end);
      } else {
        multiplyBatches(batches, inputs, outputs, start, end);
      }
    };
  }

  @Override
  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    if (end - start < MIN_ROW_BYTES) {
      ShuffleKernel.multiplyRows(
          matrix, Rows.wrapArrays(inputs), Rows.wrapArrays(outputs), start, end);
    } else {
      CodingKernel.super.multiplyMatrix(matrix, inputs, outputs, start, end);
    }
  }

  private static Batch createBatch(byte[] matrix, int columnCount, int firstColumn, int endColumn) {
    int rowCount = matrix.length / columnCount;
    char[] entryOffsets = new char[rowCount * ENTRIES_PER_ROW];
    for (int row = 0; row < rowCount; row++) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        int coefficients = 0;
        for (int member = 0; firstColumn + group + member * GROUP_COUNT < endColumn; member++) {
          int cell = row * columnCount + firstColumn + group + member * GROUP_COUNT;
          coefficients |= (matrix[cell] & 0xff) << (member * Byte.SIZE);
        }
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          // The product gathers one bit of each byte in the highest byte.
          int subset = (((coefficients >>> bit) & 0x01010101) * 0x01020408) >>> 24;
          entryOffsets[(row + 1) * ENTRIES_PER_ROW - (bit + 1) * GROUP_COUNT + group] =
              (char) (group * TABLE_BYTES + subset * BLOCK_BYTES);
        }
      }
    }
    return new Batch(firstColumn, endColumn, entryOffsets);
  }

  private static void multiplyBatches(
      Batch[] batches, Rows inputs, Rows outputs, int start, int end) {
    try (Arena arena = Arena.ofConfined()) {
      long tablesAddress = arena.allocate((long) GROUP_COUNT * TABLE_BYTES, BLOCK_BYTES).address();
      for (int position = start; position < end; position += BLOCK_BYTES) {
        // The last block overlaps its predecessor.
        int blockStart = Math.min(position, end - BLOCK_BYTES);
        for (Batch batch : batches) {
          fillTables(tablesAddress, inputs, batch.firstColumn(), batch.endColumn(), blockStart);
          evaluateRows(tablesAddress, batch, outputs, blockStart);
        }
      }
    }
  }

  /**
   * Stores the subset sums of each group of a batch, which consists of every third input. Entry 0
   * stays zero. The last input substitutes for an absent one, whose entries are never read.
   */
  private static void fillTables(
      long tablesAddress, Rows inputs, int firstColumn, int endColumn, int blockStart) {
    for (int group = 0; group < GROUP_COUNT; group++) {
      int column0 = Math.min(firstColumn + group, endColumn - 1);
      int column1 = Math.min(column0 + GROUP_COUNT, endColumn - 1);
      int column2 = Math.min(column1 + GROUP_COUNT, endColumn - 1);
      byte[] row0 = inputs.arrays()[column0];
      byte[] row1 = inputs.arrays()[column1];
      byte[] row2 = inputs.arrays()[column2];
      int start0 = inputs.offsets()[column0] + blockStart;
      int start1 = inputs.offsets()[column1] + blockStart;
      int start2 = inputs.offsets()[column2] + blockStart;
      for (int position = 0; position < BLOCK_BYTES; position += LANE_COUNT) {
        long table = (tablesAddress + (long) group * TABLE_BYTES + position) & ADDRESS_MASK;
        ByteVector input0 = ByteVector.fromArray(SPECIES, row0, start0 + position);
        ByteVector input1 = ByteVector.fromArray(SPECIES, row1, start1 + position);
        ByteVector input2 = ByteVector.fromArray(SPECIES, row2, start2 + position);
        ByteVector sum01 = input0.lanewise(XOR, input1);
        input0.intoMemorySegment(MEMORY, table + 0b001L * BLOCK_BYTES, ORDER);
        input1.intoMemorySegment(MEMORY, table + 0b010L * BLOCK_BYTES, ORDER);
        sum01.intoMemorySegment(MEMORY, table + 0b011L * BLOCK_BYTES, ORDER);
        input2.intoMemorySegment(MEMORY, table + 0b100L * BLOCK_BYTES, ORDER);
        input2.lanewise(XOR, input0).intoMemorySegment(MEMORY, table + 0b101L * BLOCK_BYTES, ORDER);
        input2.lanewise(XOR, input1).intoMemorySegment(MEMORY, table + 0b110L * BLOCK_BYTES, ORDER);
        input2.lanewise(XOR, sum01).intoMemorySegment(MEMORY, table + 0b111L * BLOCK_BYTES, ORDER);
      }
    }
    for (int group = 0; firstColumn + 3 * GROUP_COUNT + group < endColumn; group++) {
      int column = firstColumn + 3 * GROUP_COUNT + group;
      addFourthInput(
          tablesAddress + (long) group * TABLE_BYTES,
          inputs.arrays()[column],
          inputs.offsets()[column] + blockStart);
    }
  }

  /** Sets the second half of a table to the first half plus row. */
  private static void addFourthInput(long tableAddress, byte[] row, int blockStart) {
    for (int position = 0; position < BLOCK_BYTES; position += LANE_COUNT) {
      long table = (tableAddress + position) & ADDRESS_MASK;
      ByteVector input = ByteVector.fromArray(SPECIES, row, blockStart + position);
      for (int offset = 0; offset < TABLE_BYTES / 2; offset += BLOCK_BYTES) {
        fromMemorySegment(SPECIES, MEMORY, table + offset, ORDER)
            .lanewise(XOR, input)
            .intoMemorySegment(MEMORY, table + offset + TABLE_BYTES / 2, ORDER);
      }
    }
  }

  /** The first batch sets the outputs, and the others add to them. */
  private static void evaluateRows(long tablesAddress, Batch batch, Rows outputs, int blockStart) {
    long tables = tablesAddress & ADDRESS_MASK;
    char[] entryOffsets = batch.entryOffsets();
    for (int row = 0; row < outputs.getCount(); row++) {
      int firstIndex = row * ENTRIES_PER_ROW;
      long entry0 = tables + entryOffsets[firstIndex];
      long entry1 = tables + entryOffsets[firstIndex + 1];
      long entry2 = tables + entryOffsets[firstIndex + 2];
      ByteVector sum0 =
          fromMemorySegment(SPECIES, MEMORY, entry0, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2, ORDER));
      ByteVector sum1 =
          fromMemorySegment(SPECIES, MEMORY, entry0 + LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + LANE_COUNT, ORDER));
      ByteVector sum2 =
          fromMemorySegment(SPECIES, MEMORY, entry0 + 2L * LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 2L * LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 2L * LANE_COUNT, ORDER));
      ByteVector sum3 =
          fromMemorySegment(SPECIES, MEMORY, entry0 + 3L * LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 3L * LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 3L * LANE_COUNT, ORDER));
      for (int index = GROUP_COUNT; index < ENTRIES_PER_ROW; index += GROUP_COUNT) {
        entry0 = tables + entryOffsets[firstIndex + index];
        entry1 = tables + entryOffsets[firstIndex + index + 1];
        entry2 = tables + entryOffsets[firstIndex + index + 2];
        sum0 =
            fromMemorySegment(SPECIES, MEMORY, entry0, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2, ORDER))
                .lanewise(XOR, sum0.lanewise(ADD, sum0))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum0.compare(LT, ZERO)));
        sum1 =
            fromMemorySegment(SPECIES, MEMORY, entry0 + LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + LANE_COUNT, ORDER))
                .lanewise(XOR, sum1.lanewise(ADD, sum1))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum1.compare(LT, ZERO)));
        sum2 =
            fromMemorySegment(SPECIES, MEMORY, entry0 + 2L * LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 2L * LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 2L * LANE_COUNT, ORDER))
                .lanewise(XOR, sum2.lanewise(ADD, sum2))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum2.compare(LT, ZERO)));
        sum3 =
            fromMemorySegment(SPECIES, MEMORY, entry0 + 3L * LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 3L * LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 3L * LANE_COUNT, ORDER))
                .lanewise(XOR, sum3.lanewise(ADD, sum3))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum3.compare(LT, ZERO)));
      }
      byte[] output = outputs.arrays()[row];
      int start = outputs.offsets()[row] + blockStart;
      if (batch.firstColumn() > 0) {
        sum0 = sum0.lanewise(XOR, ByteVector.fromArray(SPECIES, output, start));
        sum1 = sum1.lanewise(XOR, ByteVector.fromArray(SPECIES, output, start + LANE_COUNT));
        sum2 = sum2.lanewise(XOR, ByteVector.fromArray(SPECIES, output, start + 2 * LANE_COUNT));
        sum3 = sum3.lanewise(XOR, ByteVector.fromArray(SPECIES, output, start + 3 * LANE_COUNT));
      }
      sum0.intoArray(output, start);
      sum1.intoArray(output, start + LANE_COUNT);
      sum2.intoArray(output, start + 2 * LANE_COUNT);
      sum3.intoArray(output, start + 3 * LANE_COUNT);
    }
  }
}
