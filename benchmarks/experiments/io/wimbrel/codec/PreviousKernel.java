package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicIntegerArray;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies without byte shuffles. An output is a polynomial in 2 whose term of degree b is the
 * sum of the inputs with bit b set in their coefficient, and Horner's rule evaluates it. The inputs
 * form three groups, and each block first tabulates all subset sums of each group, so a term costs
 * three loads. See journal/erasure-kernel.md.
 */
final class PreviousKernel implements CodingKernel {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final ByteOrder ORDER = ByteOrder.nativeOrder();
  private static final int LANE_COUNT = SPECIES.length();
  private static final int STEP_BYTES = 4 * LANE_COUNT;
  private static final ByteVector ZERO = ByteVector.zero(SPECIES);
  private static final ByteVector REDUCTION =
      ByteVector.broadcast(SPECIES, (byte) GaloisField.POLYNOMIAL);

  /** The length of a table entry. The tables of 10 inputs then take half of a 32 KiB L1 cache. */
  private static final int BLOCK_BYTES = 512;

  private static final int GROUP_COUNT = 3;
  private static final int MAX_GROUP_SIZE = 4;
  private static final int TABLE_BYTES = BLOCK_BYTES << MAX_GROUP_SIZE;
  private static final int ENTRIES_PER_ROW = Byte.SIZE * GROUP_COUNT;

  /** A slot holds the tables of one call. Its length is rounded up to a power of two. */
  private static final int SLOT_BYTES = 4 * TABLE_BYTES;

  private static final int SLOT_COUNT =
      Integer.highestOneBit(4 * Runtime.getRuntime().availableProcessors());
  private static final AtomicIntegerArray SLOT_LOCKS = new AtomicIntegerArray(SLOT_COUNT);

  /** Changes no offset, but proves its range to the compiler, which then omits the bounds check. */
  private static final int OFFSET_MASK = SLOT_COUNT * SLOT_BYTES - 1;

  /** One constant segment for all threads: accesses to any other segment keep their checks. */
  private static final MemorySegment TABLES =
      Arena.global().allocate((long) OFFSET_MASK + Character.MAX_VALUE + STEP_BYTES, 4096);

  private final CodingKernel fallbackKernel = new ShuffleKernel();

  @Override
  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    if (end - start < BLOCK_BYTES || inputs.length > GROUP_COUNT * MAX_GROUP_SIZE) {
      fallbackKernel.multiplyMatrix(matrix, inputs, outputs, start, end);
      return;
    }
    int slot = acquireSlot();
    try {
      int slotOffset = slot * SLOT_BYTES;
      char[] entryOffsets = computeEntryOffsets(matrix, outputs.length, inputs.length);
      for (int position = start; position < end; position += BLOCK_BYTES) {
        // The last block overlaps its predecessor.
        int blockStart = Math.min(position, end - BLOCK_BYTES);
        for (int group = 0; group < GROUP_COUNT; group++) {
          fillTable(inputs, group, blockStart, slotOffset + group * TABLE_BYTES);
        }
        for (int row = 0; row < outputs.length; row++) {
          evaluateRow(slotOffset, entryOffsets, row * ENTRIES_PER_ROW, outputs[row], blockStart);
        }
      }
    } finally {
      SLOT_LOCKS.set(slot, 0);
    }
  }

  /** Prefers the same slot in every call of a thread, because that one is in its core's cache. */
  private static int acquireSlot() {
    int slot = (int) (Thread.currentThread().threadId() % SLOT_COUNT);
    while (!SLOT_LOCKS.compareAndSet(slot, 0, 1)) {
      slot = (slot + 1) % SLOT_COUNT;
      Thread.onSpinWait();
    }
    return slot;
  }

  /**
   * Returns the offset in a slot of the table entry for each row, bit (highest first) and group.
   */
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
   * Stores the subset sums of every third input, beginning at index group. Entry 0 stays zero. The
   * last input substitutes for an absent one, whose entries are never read.
   */
  private static void fillTable(byte[][] inputs, int group, int blockStart, int tableOffset) {
    int lastColumn = inputs.length - 1;
    byte[] row0 = inputs[Math.min(group, lastColumn)];
    byte[] row1 = inputs[Math.min(group + GROUP_COUNT, lastColumn)];
    byte[] row2 = inputs[Math.min(group + 2 * GROUP_COUNT, lastColumn)];
    byte[] row3 = inputs[Math.min(group + 3 * GROUP_COUNT, lastColumn)];
    boolean hasFourInputs = group + 3 * GROUP_COUNT <= lastColumn;
    for (int position = 0; position < BLOCK_BYTES; position += LANE_COUNT) {
      long offset = (tableOffset + position) & OFFSET_MASK;
      ByteVector input0 = ByteVector.fromArray(SPECIES, row0, blockStart + position);
      ByteVector input1 = ByteVector.fromArray(SPECIES, row1, blockStart + position);
      ByteVector input2 = ByteVector.fromArray(SPECIES, row2, blockStart + position);
      ByteVector sum01 = input0.lanewise(XOR, input1);
      input0.intoMemorySegment(TABLES, offset + 0b0001L * BLOCK_BYTES, ORDER);
      input1.intoMemorySegment(TABLES, offset + 0b0010L * BLOCK_BYTES, ORDER);
      sum01.intoMemorySegment(TABLES, offset + 0b0011L * BLOCK_BYTES, ORDER);
      input2.intoMemorySegment(TABLES, offset + 0b0100L * BLOCK_BYTES, ORDER);
      input2.lanewise(XOR, input0).intoMemorySegment(TABLES, offset + 0b0101L * BLOCK_BYTES, ORDER);
      input2.lanewise(XOR, input1).intoMemorySegment(TABLES, offset + 0b0110L * BLOCK_BYTES, ORDER);
      input2.lanewise(XOR, sum01).intoMemorySegment(TABLES, offset + 0b0111L * BLOCK_BYTES, ORDER);
      if (hasFourInputs) {
        ByteVector input3 = ByteVector.fromArray(SPECIES, row3, blockStart + position);
        ByteVector sum23 = input2.lanewise(XOR, input3);
        input3.intoMemorySegment(TABLES, offset + 0b1000L * BLOCK_BYTES, ORDER);
        input3
            .lanewise(XOR, input0)
            .intoMemorySegment(TABLES, offset + 0b1001L * BLOCK_BYTES, ORDER);
        input3
            .lanewise(XOR, input1)
            .intoMemorySegment(TABLES, offset + 0b1010L * BLOCK_BYTES, ORDER);
        input3
            .lanewise(XOR, sum01)
            .intoMemorySegment(TABLES, offset + 0b1011L * BLOCK_BYTES, ORDER);
        sum23.intoMemorySegment(TABLES, offset + 0b1100L * BLOCK_BYTES, ORDER);
        sum23
            .lanewise(XOR, input0)
            .intoMemorySegment(TABLES, offset + 0b1101L * BLOCK_BYTES, ORDER);
        sum23
            .lanewise(XOR, input1)
            .intoMemorySegment(TABLES, offset + 0b1110L * BLOCK_BYTES, ORDER);
        sum23.lanewise(XOR, sum01).intoMemorySegment(TABLES, offset + 0b1111L * BLOCK_BYTES, ORDER);
      }
    }
  }

  private static void evaluateRow(
      int slotOffset, char[] entryOffsets, int firstIndex, byte[] output, int blockStart) {
    for (int position = 0; position < BLOCK_BYTES; position += STEP_BYTES) {
      long offset = (slotOffset + position) & OFFSET_MASK;
      long entry0 = offset + entryOffsets[firstIndex];
      long entry1 = offset + entryOffsets[firstIndex + 1];
      long entry2 = offset + entryOffsets[firstIndex + 2];
      ByteVector sum0 =
          fromMemorySegment(SPECIES, TABLES, entry0, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2, ORDER));
      ByteVector sum1 =
          fromMemorySegment(SPECIES, TABLES, entry0 + LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + LANE_COUNT, ORDER));
      ByteVector sum2 =
          fromMemorySegment(SPECIES, TABLES, entry0 + 2L * LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + 2L * LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + 2L * LANE_COUNT, ORDER));
      ByteVector sum3 =
          fromMemorySegment(SPECIES, TABLES, entry0 + 3L * LANE_COUNT, ORDER)
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + 3L * LANE_COUNT, ORDER))
              .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + 3L * LANE_COUNT, ORDER));
      for (int index = GROUP_COUNT; index < ENTRIES_PER_ROW; index += GROUP_COUNT) {
        entry0 = offset + entryOffsets[firstIndex + index];
        entry1 = offset + entryOffsets[firstIndex + index + 1];
        entry2 = offset + entryOffsets[firstIndex + index + 2];
        sum0 =
            fromMemorySegment(SPECIES, TABLES, entry0, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2, ORDER))
                .lanewise(XOR, sum0.lanewise(ADD, sum0))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum0.compare(LT, ZERO)));
        sum1 =
            fromMemorySegment(SPECIES, TABLES, entry0 + LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + LANE_COUNT, ORDER))
                .lanewise(XOR, sum1.lanewise(ADD, sum1))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum1.compare(LT, ZERO)));
        sum2 =
            fromMemorySegment(SPECIES, TABLES, entry0 + 2L * LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + 2L * LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + 2L * LANE_COUNT, ORDER))
                .lanewise(XOR, sum2.lanewise(ADD, sum2))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum2.compare(LT, ZERO)));
        sum3 =
            fromMemorySegment(SPECIES, TABLES, entry0 + 3L * LANE_COUNT, ORDER)
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry1 + 3L * LANE_COUNT, ORDER))
                .lanewise(XOR, fromMemorySegment(SPECIES, TABLES, entry2 + 3L * LANE_COUNT, ORDER))
                .lanewise(XOR, sum3.lanewise(ADD, sum3))
                .lanewise(XOR, ZERO.blend(REDUCTION, sum3.compare(LT, ZERO)));
      }
      sum0.intoArray(output, blockStart + position);
      sum1.intoArray(output, blockStart + position + LANE_COUNT);
      sum2.intoArray(output, blockStart + position + 2 * LANE_COUNT);
      sum3.intoArray(output, blockStart + position + 3 * LANE_COUNT);
    }
  }
}
