package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromArray;
import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** PointerKernel with 8 accumulators. Single-threaded, for 10 inputs. */
final class WidePointerKernel implements CodingKernel {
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
    int[][] groups = {{0, 1, 2, 3}, {4, 5, 6}, {7, 8, 9}};
    long[][] entries = new long[outputs.length][24];
    for (int row = 0; row < outputs.length; row++) for (int bit = 7, index = 0; bit >= 0; bit--) {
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
    byte[] row9 = inputs[9];
    byte[] row8 = inputs[8];
    byte[] row7 = inputs[7];
    byte[] row6 = inputs[6];
    byte[] row5 = inputs[5];
    byte[] row4 = inputs[4];
    byte[] row3 = inputs[3];
    byte[] row2 = inputs[2];
    byte[] row1 = inputs[1];
    byte[] row0 = inputs[0];
    for (int position = 0; position < 256; position += 32) {
      long address = (tables + position) & MASK;
      var sum1 = fromArray(SPECIES, row0, start + position);
      var sum2 = fromArray(SPECIES, row1, start + position);
      var sum4 = fromArray(SPECIES, row2, start + position);
      var sum8 = fromArray(SPECIES, row3, start + position);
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
      var sum17 = fromArray(SPECIES, row4, start + position);
      var sum18 = fromArray(SPECIES, row5, start + position);
      var sum20 = fromArray(SPECIES, row6, start + position);
      sum17.intoMemorySegment(MEMORY, address + 4352, ORDER);
      sum18.intoMemorySegment(MEMORY, address + 4608, ORDER);
      var sum19 = sum18.lanewise(XOR, sum17);
      sum19.intoMemorySegment(MEMORY, address + 4864, ORDER);
      sum20.intoMemorySegment(MEMORY, address + 5120, ORDER);
      var sum21 = sum20.lanewise(XOR, sum17);
      sum21.intoMemorySegment(MEMORY, address + 5376, ORDER);
      var sum22 = sum20.lanewise(XOR, sum18);
      sum22.intoMemorySegment(MEMORY, address + 5632, ORDER);
      var sum23 = sum22.lanewise(XOR, sum17);
      sum23.intoMemorySegment(MEMORY, address + 5888, ORDER);
      var sum25 = fromArray(SPECIES, row7, start + position);
      var sum26 = fromArray(SPECIES, row8, start + position);
      var sum28 = fromArray(SPECIES, row9, start + position);
      sum25.intoMemorySegment(MEMORY, address + 6400, ORDER);
      sum26.intoMemorySegment(MEMORY, address + 6656, ORDER);
      var sum27 = sum26.lanewise(XOR, sum25);
      sum27.intoMemorySegment(MEMORY, address + 6912, ORDER);
      sum28.intoMemorySegment(MEMORY, address + 7168, ORDER);
      var sum29 = sum28.lanewise(XOR, sum25);
      sum29.intoMemorySegment(MEMORY, address + 7424, ORDER);
      var sum30 = sum28.lanewise(XOR, sum26);
      sum30.intoMemorySegment(MEMORY, address + 7680, ORDER);
      var sum31 = sum30.lanewise(XOR, sum25);
      sum31.intoMemorySegment(MEMORY, address + 7936, ORDER);
    }
  }

  static void evaluateRow(long[] entries, byte[] output, int start) {
    long entry0 = entries[0] & ENTRY_MASK;
    long entry1 = entries[1] & ENTRY_MASK;
    long entry2 = entries[2] & ENTRY_MASK;
    var sum0 = fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER));
    var sum1 = fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER));
    var sum2 = fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER));
    var sum3 = fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER));
    var sum4 = fromMemorySegment(SPECIES, MEMORY, entry0 + 128, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 128, ORDER));
    var sum5 = fromMemorySegment(SPECIES, MEMORY, entry0 + 160, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 160, ORDER));
    var sum6 = fromMemorySegment(SPECIES, MEMORY, entry0 + 192, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 192, ORDER));
    var sum7 = fromMemorySegment(SPECIES, MEMORY, entry0 + 224, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 224, ORDER));
    for (int index = 3; index < 24; index += 3) {
      entry0 = entries[index + 0] & ENTRY_MASK;
      entry1 = entries[index + 1] & ENTRY_MASK;
      entry2 = entries[index + 2] & ENTRY_MASK;
      sum0 = sum0.lanewise(ADD, sum0).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum0.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER)));
      sum1 = sum1.lanewise(ADD, sum1).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum1.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER)));
      sum2 = sum2.lanewise(ADD, sum2).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum2.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER)));
      sum3 = sum3.lanewise(ADD, sum3).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum3.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER)));
      sum4 = sum4.lanewise(ADD, sum4).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 128, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum4.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 128, ORDER)));
      sum5 = sum5.lanewise(ADD, sum5).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 160, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum5.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 160, ORDER)));
      sum6 = sum6.lanewise(ADD, sum6).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 192, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum6.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 192, ORDER)));
      sum7 = sum7.lanewise(ADD, sum7).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 224, ORDER)).lanewise(XOR, ZERO.blend(REDUCTION, sum7.compare(LT, ZERO)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry0 + 224, ORDER)));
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
