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
 * sum of the inputs with bit b set in their coefficient, and Horner's rule evaluates it. The inputs
 * form three groups, and each block first tabulates all subset sums of each group, so a term costs
 * three loads. See journal/erasure-kernel.md.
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
   * The address space, through which the tables are accessed. With any other segment, the compiler
   * either checks each access or keeps each displacement in its own register.
   */
  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Changes no address, but proves its range to the compiler, which omits the bounds check. */
  private static final long ADDRESS_MASK = Long.MAX_VALUE >> 1;

  private final CodingKernel fallbackKernel = new ShuffleKernel();

  @Override
  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    if (end - start < MIN_ROW_BYTES || inputs.length > GROUP_COUNT * MAX_GROUP_SIZE) {
      fallbackKernel.multiplyMatrix(matrix, inputs, outputs, start, end);
      return;
    }
    char[] entryOffsets = computeEntryOffsets(matrix, outputs.length, inputs.length);
    try (Arena arena = Arena.ofConfined()) {
      long tablesAddress = arena.allocate((long) GROUP_COUNT * TABLE_BYTES, BLOCK_BYTES).address();
      for (int position = start; position < end; position += BLOCK_BYTES) {
        // The last block overlaps its predecessor.
        int blockStart = Math.min(position, end - BLOCK_BYTES);
        fillTables(tablesAddress, inputs, blockStart);
        evaluateRows(tablesAddress, entryOffsets, outputs, blockStart);
      }
    }
  }

  /** Returns the offset of the table entry for each row, bit (highest first) and group. */
  private static char[] computeEntryOffsets(byte[] matrix, int rowCount, int columnCount) {
    char[] entryOffsets = new char[rowCount * ENTRIES_PER_ROW];
    int index = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
        for (int group = 0; group < GROUP_COUNT; group++) {
          int subset = 0;
          for (int member = 0; member < MAX_GROUP_SIZE; member++) {
            int column = group + member * GROUP_COUNT;
            if (column < columnCount) {
              subset |= ((matrix[row * columnCount + column] >> bit) & 1) << member;
            }
          }
          entryOffsets[index++] = (char) (group * TABLE_BYTES + subset * BLOCK_BYTES);
        }
      }
    }
    return entryOffsets;
  }

  /**
   * Stores the subset sums of each group, which consists of every third input. Entry 0 stays zero.
   * The last input substitutes for an absent one, whose entries are never read.
   */
  private static void fillTables(long tablesAddress, byte[][] inputs, int blockStart) {
    int lastColumn = inputs.length - 1;
    for (int group = 0; group < GROUP_COUNT; group++) {
      byte[] row0 = inputs[Math.min(group, lastColumn)];
      byte[] row1 = inputs[Math.min(group + GROUP_COUNT, lastColumn)];
      byte[] row2 = inputs[Math.min(group + 2 * GROUP_COUNT, lastColumn)];
      for (int position = 0; position < BLOCK_BYTES; position += LANE_COUNT) {
        long table = (tablesAddress + (long) group * TABLE_BYTES + position) & ADDRESS_MASK;
        ByteVector input0 = ByteVector.fromArray(SPECIES, row0, blockStart + position);
        ByteVector input1 = ByteVector.fromArray(SPECIES, row1, blockStart + position);
        ByteVector input2 = ByteVector.fromArray(SPECIES, row2, blockStart + position);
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
    for (int column = 3 * GROUP_COUNT; column <= lastColumn; column++) {
      addFourthInput(
          tablesAddress + (long) (column - 3 * GROUP_COUNT) * TABLE_BYTES,
          inputs[column],
          blockStart);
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

  private static void evaluateRows(
      long tablesAddress, char[] entryOffsets, byte[][] outputs, int blockStart) {
    long tables = tablesAddress & ADDRESS_MASK;
    for (int row = 0; row < outputs.length; row++) {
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
      byte[] output = outputs[row];
      sum0.intoArray(output, blockStart);
      sum1.intoArray(output, blockStart + LANE_COUNT);
      sum2.intoArray(output, blockStart + 2 * LANE_COUNT);
      sum3.intoArray(output, blockStart + 3 * LANE_COUNT);
    }
  }
}
