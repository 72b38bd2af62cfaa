package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromArray;
import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** NibbleKernel with 8 accumulators. Single-threaded, for 10 inputs. */
final class WideNibbleKernel implements CodingKernel {
  static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_256;
  static final ByteOrder ORDER = ByteOrder.nativeOrder();
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  static final long MASK = (1L << 60) - 1;
  static final int BLOCK = Integer.getInteger("block", 128);
  static final int WINDOW = Integer.getInteger("window", 0);
  static final int AHEAD = Integer.getInteger("ahead", 0);
  static final int STRIDE = Integer.getInteger("stride", 64);
  static final int ROWS = Integer.getInteger("rows", 1);
  static final ByteVector ZERO = ByteVector.zero(SPECIES);
  static final ByteVector REDUCTION = ByteVector.broadcast(SPECIES, (byte) 0x1d);
  final long tables = Arena.global().allocate(1 << 17, 4096).address();
  static int sink;

  static void prefetchRows(byte[][] rows, int start, int end) {
    int sum = 0;
    for (byte[] row : rows) for (int position = start; position < end; position += STRIDE) sum += row[position];
    sink = sum;
  }

  static void prefetchBlock(byte[][] inputs, byte[][] outputs, int start, int position, int end) {
    if (WINDOW > 0 && (position - start) % WINDOW == 0) {
      if ((ROWS & 1) != 0) prefetchRows(inputs, position + AHEAD, Math.min(end, position + AHEAD + WINDOW));
      if ((ROWS & 2) != 0) prefetchRows(outputs, position + AHEAD, Math.min(end, position + AHEAD + WINDOW));
    }
  }

  public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {
    int[][] groups = {{0, 1, 10, 11}, {2, 3, 12, 13}, {4, 5, 14, 15}, {6, 7, 16, 17}, {8, 9, 18, 19}};
    long[][] entries = new long[outputs.length][20];
    for (int row = 0; row < outputs.length; row++) for (int bit = 3, index = 0; bit >= 0; bit--) {
      int base = 0;
      for (int[] group : groups) {
        int subset = 0;
        for (int member = 0; member < group.length; member++) subset |= (matrix[row * 10 + group[member] % 10] >> bit + group[member] / 10 * 4 & 1) << member;
        entries[row][index++] = tables + (base + subset) * 256;
        base += 1 << group.length;
      }
    }
    for (int position = start; position < end; position += 256) {
      int blockStart = Math.min(position, end - 256);
      fillTables(tables, inputs, blockStart);
      for (int row = 0; row < outputs.length; row++) evaluateRow(entries[row], outputs[row], blockStart);
    }
  }

  static void fillTables(long tables, byte[][] inputs, int start) {
    for (int group = 0; group < 5; group++) for (int position = 0; position < 256; position += 32) {
      long address = (tables + group * 4096 + position) & MASK;
      var sum1 = fromArray(SPECIES, inputs[2 * group + 0], start + position);
      var high0 = sum1.reinterpretAsInts().lanewise(AND, 0xf0f0f0f0);
      var sum4 = sum1.reinterpretAsInts().lanewise(XOR, high0).lanewise(LSHL, 4).lanewise(XOR, high0).lanewise(XOR, high0.lanewise(LSHR, 1)).lanewise(XOR, high0.lanewise(LSHR, 2)).lanewise(XOR, high0.lanewise(LSHR, 4)).reinterpretAsBytes();
      var sum2 = fromArray(SPECIES, inputs[2 * group + 1], start + position);
      var high1 = sum2.reinterpretAsInts().lanewise(AND, 0xf0f0f0f0);
      var sum8 = sum2.reinterpretAsInts().lanewise(XOR, high1).lanewise(LSHL, 4).lanewise(XOR, high1).lanewise(XOR, high1.lanewise(LSHR, 1)).lanewise(XOR, high1.lanewise(LSHR, 2)).lanewise(XOR, high1.lanewise(LSHR, 4)).reinterpretAsBytes();
      sum1.intoMemorySegment(MEMORY, address + 256, ORDER);
      sum2.intoMemorySegment(MEMORY, address + 512, ORDER);
      var sum3 = sum2.lanewise(XOR, sum1);
      sum3.intoMemorySegment(MEMORY, address + 768, ORDER);
      sum4.intoMemorySegment(MEMORY, address + 1024, ORDER);
      var sum5 = sum4.lanewise(XOR, sum1);
      sum5.intoMemorySegment(MEMORY, address + 1280, ORDER);
      var sum6 = sum4.lanewise(XOR, sum2);
      sum6.intoMemorySegment(MEMORY, address + 1536, ORDER);
      var sum7 = sum6.lanewise(XOR, sum1);
      sum7.intoMemorySegment(MEMORY, address + 1792, ORDER);
      sum8.intoMemorySegment(MEMORY, address + 2048, ORDER);
      var sum9 = sum8.lanewise(XOR, sum1);
      sum9.intoMemorySegment(MEMORY, address + 2304, ORDER);
      var sum10 = sum8.lanewise(XOR, sum2);
      sum10.intoMemorySegment(MEMORY, address + 2560, ORDER);
      var sum11 = sum10.lanewise(XOR, sum1);
      sum11.intoMemorySegment(MEMORY, address + 2816, ORDER);
      var sum12 = sum8.lanewise(XOR, sum4);
      sum12.intoMemorySegment(MEMORY, address + 3072, ORDER);
      var sum13 = sum12.lanewise(XOR, sum1);
      sum13.intoMemorySegment(MEMORY, address + 3328, ORDER);
      var sum14 = sum12.lanewise(XOR, sum2);
      sum14.intoMemorySegment(MEMORY, address + 3584, ORDER);
      var sum15 = sum14.lanewise(XOR, sum1);
      sum15.intoMemorySegment(MEMORY, address + 3840, ORDER);
    }
  }

  static void evaluateRow(long[] entries, byte[] output, int start) {
    long entry0 = entries[0] & ENTRY_MASK;
    long entry1 = entries[1] & ENTRY_MASK;
    long entry2 = entries[2] & ENTRY_MASK;
    long entry3 = entries[3] & ENTRY_MASK;
    long entry4 = entries[4] & ENTRY_MASK;
    var sum0 = fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 0, ORDER));
    var sum1 = fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 32, ORDER));
    var sum2 = fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 64, ORDER));
    var sum3 = fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 96, ORDER));
    var sum4 = fromMemorySegment(SPECIES, MEMORY, entry0 + 128, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 128, ORDER));
    var sum5 = fromMemorySegment(SPECIES, MEMORY, entry0 + 160, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 160, ORDER));
    var sum6 = fromMemorySegment(SPECIES, MEMORY, entry0 + 192, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 192, ORDER));
    var sum7 = fromMemorySegment(SPECIES, MEMORY, entry0 + 224, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 224, ORDER));
    for (int index = 5; index < 20; index += 5) {
      entry0 = entries[index + 0] & ENTRY_MASK;
      entry1 = entries[index + 1] & ENTRY_MASK;
      entry2 = entries[index + 2] & ENTRY_MASK;
      entry3 = entries[index + 3] & ENTRY_MASK;
      entry4 = entries[index + 4] & ENTRY_MASK;
      sum0 = sum0.lanewise(ADD, sum0).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 0, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum0.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER)));
      sum1 = sum1.lanewise(ADD, sum1).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 32, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum1.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER)));
      sum2 = sum2.lanewise(ADD, sum2).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 64, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum2.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER)));
      sum3 = sum3.lanewise(ADD, sum3).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 96, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum3.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER)));
      sum4 = sum4.lanewise(ADD, sum4).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 128, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum4.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 128, ORDER)));
      sum5 = sum5.lanewise(ADD, sum5).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 160, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum5.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 160, ORDER)));
      sum6 = sum6.lanewise(ADD, sum6).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 192, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum6.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 192, ORDER)));
      sum7 = sum7.lanewise(ADD, sum7).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry4 + 224, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum7.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 224, ORDER)));
    }
    sum0.intoArray(output, start + 0);
    sum1.intoArray(output, start + 32);
    sum2.intoArray(output, start + 64);
    sum3.intoArray(output, start + 96);
    sum4.intoArray(output, start + 128);
    sum5.intoArray(output, start + 160);
    sum6.intoArray(output, start + 192);
    sum7.intoArray(output, start + 224);
  }

  static final long ENTRY_MASK = System.getProperty("jdk.incubator.vector.VECTOR_ACCESS_OOB_CHECK") == null ? MASK : -1;
}
