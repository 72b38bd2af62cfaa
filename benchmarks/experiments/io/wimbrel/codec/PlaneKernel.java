package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromArray;
import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Transposes to bit planes in registers, where a doubling is 3 additions for 8 vectors. Single-threaded, for 10 inputs. */
final class PlaneKernel implements CodingKernel {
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
      transposeInput(tables + 256, inputs[0], blockStart);
      transposeInput(tables + 512, inputs[1], blockStart);
      transposeInput(tables + 1024, inputs[2], blockStart);
      transposeInput(tables + 2048, inputs[3], blockStart);
      transposeInput(tables + 4352, inputs[4], blockStart);
      transposeInput(tables + 4608, inputs[5], blockStart);
      transposeInput(tables + 5120, inputs[6], blockStart);
      transposeInput(tables + 6400, inputs[7], blockStart);
      transposeInput(tables + 6656, inputs[8], blockStart);
      transposeInput(tables + 7168, inputs[9], blockStart);
      fillTables(tables, inputs, blockStart);
      for (int row = 0; row < outputs.length; row++) evaluateRow(entries[row], outputs[row], blockStart);
    }
  }

  static void transposeInput(long entry, byte[] input, int start) {
      var sum0 = fromArray(SPECIES, input, start + 0);
      var sum1 = fromArray(SPECIES, input, start + 32);
      var sum2 = fromArray(SPECIES, input, start + 64);
      var sum3 = fromArray(SPECIES, input, start + 96);
      var sum4 = fromArray(SPECIES, input, start + 128);
      var sum5 = fromArray(SPECIES, input, start + 160);
      var sum6 = fromArray(SPECIES, input, start + 192);
      var sum7 = fromArray(SPECIES, input, start + 224);
      var sumWord0 = sum0.reinterpretAsInts();
      var sumWord1 = sum1.reinterpretAsInts();
      var sumWord2 = sum2.reinterpretAsInts();
      var sumWord3 = sum3.reinterpretAsInts();
      var sumWord4 = sum4.reinterpretAsInts();
      var sumWord5 = sum5.reinterpretAsInts();
      var sumWord6 = sum6.reinterpretAsInts();
      var sumWord7 = sum7.reinterpretAsInts();
      { var swap = sumWord0.lanewise(LSHR, 1).lanewise(XOR, sumWord1).lanewise(AND, 0x55555555); sumWord1 = sumWord1.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord2.lanewise(LSHR, 1).lanewise(XOR, sumWord3).lanewise(AND, 0x55555555); sumWord3 = sumWord3.lanewise(XOR, swap); sumWord2 = sumWord2.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord4.lanewise(LSHR, 1).lanewise(XOR, sumWord5).lanewise(AND, 0x55555555); sumWord5 = sumWord5.lanewise(XOR, swap); sumWord4 = sumWord4.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord6.lanewise(LSHR, 1).lanewise(XOR, sumWord7).lanewise(AND, 0x55555555); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord6 = sumWord6.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord0.lanewise(LSHR, 2).lanewise(XOR, sumWord2).lanewise(AND, 0x33333333); sumWord2 = sumWord2.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord1.lanewise(LSHR, 2).lanewise(XOR, sumWord3).lanewise(AND, 0x33333333); sumWord3 = sumWord3.lanewise(XOR, swap); sumWord1 = sumWord1.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord4.lanewise(LSHR, 2).lanewise(XOR, sumWord6).lanewise(AND, 0x33333333); sumWord6 = sumWord6.lanewise(XOR, swap); sumWord4 = sumWord4.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord5.lanewise(LSHR, 2).lanewise(XOR, sumWord7).lanewise(AND, 0x33333333); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord5 = sumWord5.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord0.lanewise(LSHR, 4).lanewise(XOR, sumWord4).lanewise(AND, 0xf0f0f0f); sumWord4 = sumWord4.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord1.lanewise(LSHR, 4).lanewise(XOR, sumWord5).lanewise(AND, 0xf0f0f0f); sumWord5 = sumWord5.lanewise(XOR, swap); sumWord1 = sumWord1.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord2.lanewise(LSHR, 4).lanewise(XOR, sumWord6).lanewise(AND, 0xf0f0f0f); sumWord6 = sumWord6.lanewise(XOR, swap); sumWord2 = sumWord2.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord3.lanewise(LSHR, 4).lanewise(XOR, sumWord7).lanewise(AND, 0xf0f0f0f); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord3 = sumWord3.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      sum0 = sumWord0.reinterpretAsBytes();
      sum1 = sumWord1.reinterpretAsBytes();
      sum2 = sumWord2.reinterpretAsBytes();
      sum3 = sumWord3.reinterpretAsBytes();
      sum4 = sumWord4.reinterpretAsBytes();
      sum5 = sumWord5.reinterpretAsBytes();
      sum6 = sumWord6.reinterpretAsBytes();
      sum7 = sumWord7.reinterpretAsBytes();
      sum0.intoMemorySegment(MEMORY, (entry & MASK) + 0, ORDER);
      sum1.intoMemorySegment(MEMORY, (entry & MASK) + 32, ORDER);
      sum2.intoMemorySegment(MEMORY, (entry & MASK) + 64, ORDER);
      sum3.intoMemorySegment(MEMORY, (entry & MASK) + 96, ORDER);
      sum4.intoMemorySegment(MEMORY, (entry & MASK) + 128, ORDER);
      sum5.intoMemorySegment(MEMORY, (entry & MASK) + 160, ORDER);
      sum6.intoMemorySegment(MEMORY, (entry & MASK) + 192, ORDER);
      sum7.intoMemorySegment(MEMORY, (entry & MASK) + 224, ORDER);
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
      var sum1 = fromMemorySegment(SPECIES, MEMORY, address + 256, ORDER);
      var sum2 = fromMemorySegment(SPECIES, MEMORY, address + 512, ORDER);
      var sum4 = fromMemorySegment(SPECIES, MEMORY, address + 1024, ORDER);
      var sum8 = fromMemorySegment(SPECIES, MEMORY, address + 2048, ORDER);
      var sum3 = sum2.lanewise(XOR, sum1);
      sum3.intoMemorySegment(MEMORY, address + 768, ORDER);
      var sum5 = sum4.lanewise(XOR, sum1);
      sum5.intoMemorySegment(MEMORY, address + 1280, ORDER);
      var sum6 = sum4.lanewise(XOR, sum2);
      sum6.intoMemorySegment(MEMORY, address + 1536, ORDER);
      var sum7 = sum6.lanewise(XOR, sum1);
      sum7.intoMemorySegment(MEMORY, address + 1792, ORDER);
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
      var sum17 = fromMemorySegment(SPECIES, MEMORY, address + 4352, ORDER);
      var sum18 = fromMemorySegment(SPECIES, MEMORY, address + 4608, ORDER);
      var sum20 = fromMemorySegment(SPECIES, MEMORY, address + 5120, ORDER);
      var sum19 = sum18.lanewise(XOR, sum17);
      sum19.intoMemorySegment(MEMORY, address + 4864, ORDER);
      var sum21 = sum20.lanewise(XOR, sum17);
      sum21.intoMemorySegment(MEMORY, address + 5376, ORDER);
      var sum22 = sum20.lanewise(XOR, sum18);
      sum22.intoMemorySegment(MEMORY, address + 5632, ORDER);
      var sum23 = sum22.lanewise(XOR, sum17);
      sum23.intoMemorySegment(MEMORY, address + 5888, ORDER);
      var sum25 = fromMemorySegment(SPECIES, MEMORY, address + 6400, ORDER);
      var sum26 = fromMemorySegment(SPECIES, MEMORY, address + 6656, ORDER);
      var sum28 = fromMemorySegment(SPECIES, MEMORY, address + 7168, ORDER);
      var sum27 = sum26.lanewise(XOR, sum25);
      sum27.intoMemorySegment(MEMORY, address + 6912, ORDER);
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
      var carry = sum7;
      sum7 = fromMemorySegment(SPECIES, MEMORY, entry0 + 224, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 224, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 224, ORDER)).lanewise(XOR, sum6);
      sum6 = fromMemorySegment(SPECIES, MEMORY, entry0 + 192, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 192, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 192, ORDER)).lanewise(XOR, sum5);
      sum5 = fromMemorySegment(SPECIES, MEMORY, entry0 + 160, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 160, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 160, ORDER)).lanewise(XOR, sum4);
      sum4 = fromMemorySegment(SPECIES, MEMORY, entry0 + 128, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 128, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 128, ORDER)).lanewise(XOR, sum3).lanewise(XOR, carry);
      sum3 = fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, sum2).lanewise(XOR, carry);
      sum2 = fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, sum1).lanewise(XOR, carry);
      sum1 = fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, sum0);
      sum0 = fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, carry);
    }
      var sumWord0 = sum0.reinterpretAsInts();
      var sumWord1 = sum1.reinterpretAsInts();
      var sumWord2 = sum2.reinterpretAsInts();
      var sumWord3 = sum3.reinterpretAsInts();
      var sumWord4 = sum4.reinterpretAsInts();
      var sumWord5 = sum5.reinterpretAsInts();
      var sumWord6 = sum6.reinterpretAsInts();
      var sumWord7 = sum7.reinterpretAsInts();
      { var swap = sumWord0.lanewise(LSHR, 1).lanewise(XOR, sumWord1).lanewise(AND, 0x55555555); sumWord1 = sumWord1.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord2.lanewise(LSHR, 1).lanewise(XOR, sumWord3).lanewise(AND, 0x55555555); sumWord3 = sumWord3.lanewise(XOR, swap); sumWord2 = sumWord2.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord4.lanewise(LSHR, 1).lanewise(XOR, sumWord5).lanewise(AND, 0x55555555); sumWord5 = sumWord5.lanewise(XOR, swap); sumWord4 = sumWord4.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord6.lanewise(LSHR, 1).lanewise(XOR, sumWord7).lanewise(AND, 0x55555555); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord6 = sumWord6.lanewise(XOR, swap.lanewise(LSHL, 1)); }
      { var swap = sumWord0.lanewise(LSHR, 2).lanewise(XOR, sumWord2).lanewise(AND, 0x33333333); sumWord2 = sumWord2.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord1.lanewise(LSHR, 2).lanewise(XOR, sumWord3).lanewise(AND, 0x33333333); sumWord3 = sumWord3.lanewise(XOR, swap); sumWord1 = sumWord1.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord4.lanewise(LSHR, 2).lanewise(XOR, sumWord6).lanewise(AND, 0x33333333); sumWord6 = sumWord6.lanewise(XOR, swap); sumWord4 = sumWord4.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord5.lanewise(LSHR, 2).lanewise(XOR, sumWord7).lanewise(AND, 0x33333333); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord5 = sumWord5.lanewise(XOR, swap.lanewise(LSHL, 2)); }
      { var swap = sumWord0.lanewise(LSHR, 4).lanewise(XOR, sumWord4).lanewise(AND, 0xf0f0f0f); sumWord4 = sumWord4.lanewise(XOR, swap); sumWord0 = sumWord0.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord1.lanewise(LSHR, 4).lanewise(XOR, sumWord5).lanewise(AND, 0xf0f0f0f); sumWord5 = sumWord5.lanewise(XOR, swap); sumWord1 = sumWord1.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord2.lanewise(LSHR, 4).lanewise(XOR, sumWord6).lanewise(AND, 0xf0f0f0f); sumWord6 = sumWord6.lanewise(XOR, swap); sumWord2 = sumWord2.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      { var swap = sumWord3.lanewise(LSHR, 4).lanewise(XOR, sumWord7).lanewise(AND, 0xf0f0f0f); sumWord7 = sumWord7.lanewise(XOR, swap); sumWord3 = sumWord3.lanewise(XOR, swap.lanewise(LSHL, 4)); }
      sum0 = sumWord0.reinterpretAsBytes();
      sum1 = sumWord1.reinterpretAsBytes();
      sum2 = sumWord2.reinterpretAsBytes();
      sum3 = sumWord3.reinterpretAsBytes();
      sum4 = sumWord4.reinterpretAsBytes();
      sum5 = sumWord5.reinterpretAsBytes();
      sum6 = sumWord6.reinterpretAsBytes();
      sum7 = sumWord7.reinterpretAsBytes();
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
