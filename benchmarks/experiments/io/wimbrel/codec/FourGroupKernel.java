package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromArray;
import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** AddressKernel with fewer stores and more loads. Single-threaded, for 10 inputs. */
final class FourGroupKernel implements CodingKernel {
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
    int[][] groups = {{0, 1, 2}, {3, 4, 5}, {6, 7}, {8, 9}};
    char[] entries = new char[outputs.length * 32];
    int index = 0;
    for (int row = 0; row < outputs.length; row++) for (int bit = 7; bit >= 0; bit--) {
      int base = 0;
      for (int[] group : groups) {
        int subset = 0;
        for (int member = 0; member < group.length; member++) subset |= (matrix[row * 10 + group[member]] >> bit & 1) << member;
        entries[index++] = (char) ((base + subset) * BLOCK);
        base += 1 << group.length;
      }
    }
    for (int position = start; position < end; position += BLOCK) {
      prefetchBlock(inputs, outputs, start, position, end);
      fillTables(tables, inputs, Math.min(position, end - BLOCK));
      evaluateRows(tables, entries, outputs, Math.min(position, end - BLOCK));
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
    for (int position = 0; position < BLOCK; position += 32) {
      long address = (tables + position) & MASK;
      var sum1 = fromArray(SPECIES, row0, start + position);
      var sum2 = fromArray(SPECIES, row1, start + position);
      var sum4 = fromArray(SPECIES, row2, start + position);
      sum1.intoMemorySegment(MEMORY, address + 1 * BLOCK, ORDER);
      sum2.intoMemorySegment(MEMORY, address + 2 * BLOCK, ORDER);
      var sum3 = sum2.lanewise(XOR, sum1);
      sum3.intoMemorySegment(MEMORY, address + 3 * BLOCK, ORDER);
      sum4.intoMemorySegment(MEMORY, address + 4 * BLOCK, ORDER);
      var sum5 = sum4.lanewise(XOR, sum1);
      sum5.intoMemorySegment(MEMORY, address + 5 * BLOCK, ORDER);
      var sum6 = sum4.lanewise(XOR, sum2);
      sum6.intoMemorySegment(MEMORY, address + 6 * BLOCK, ORDER);
      var sum7 = sum6.lanewise(XOR, sum1);
      sum7.intoMemorySegment(MEMORY, address + 7 * BLOCK, ORDER);
      var sum9 = fromArray(SPECIES, row3, start + position);
      var sum10 = fromArray(SPECIES, row4, start + position);
      var sum12 = fromArray(SPECIES, row5, start + position);
      sum9.intoMemorySegment(MEMORY, address + 9 * BLOCK, ORDER);
      sum10.intoMemorySegment(MEMORY, address + 10 * BLOCK, ORDER);
      var sum11 = sum10.lanewise(XOR, sum9);
      sum11.intoMemorySegment(MEMORY, address + 11 * BLOCK, ORDER);
      sum12.intoMemorySegment(MEMORY, address + 12 * BLOCK, ORDER);
      var sum13 = sum12.lanewise(XOR, sum9);
      sum13.intoMemorySegment(MEMORY, address + 13 * BLOCK, ORDER);
      var sum14 = sum12.lanewise(XOR, sum10);
      sum14.intoMemorySegment(MEMORY, address + 14 * BLOCK, ORDER);
      var sum15 = sum14.lanewise(XOR, sum9);
      sum15.intoMemorySegment(MEMORY, address + 15 * BLOCK, ORDER);
      var sum17 = fromArray(SPECIES, row6, start + position);
      var sum18 = fromArray(SPECIES, row7, start + position);
      sum17.intoMemorySegment(MEMORY, address + 17 * BLOCK, ORDER);
      sum18.intoMemorySegment(MEMORY, address + 18 * BLOCK, ORDER);
      var sum19 = sum18.lanewise(XOR, sum17);
      sum19.intoMemorySegment(MEMORY, address + 19 * BLOCK, ORDER);
      var sum21 = fromArray(SPECIES, row8, start + position);
      var sum22 = fromArray(SPECIES, row9, start + position);
      sum21.intoMemorySegment(MEMORY, address + 21 * BLOCK, ORDER);
      sum22.intoMemorySegment(MEMORY, address + 22 * BLOCK, ORDER);
      var sum23 = sum22.lanewise(XOR, sum21);
      sum23.intoMemorySegment(MEMORY, address + 23 * BLOCK, ORDER);
    }
  }

  static void evaluateRows(long tables, char[] entries, byte[][] outputs, int start) {
    for (int row = 0; row < outputs.length; row++) for (int position = 0; position < BLOCK; position += 128) {
      long address = (tables + position) & MASK;
      int first = row * 32;
      long entry0 = address + entries[first + 0];
      long entry1 = address + entries[first + 1];
      long entry2 = address + entries[first + 2];
      long entry3 = address + entries[first + 3];
      var sum0 = fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 0, ORDER));
      var sum1 = fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 32, ORDER));
      var sum2 = fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 64, ORDER));
      var sum3 = fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 96, ORDER));
      for (int index = 4; index < 32; index += 4) {
        entry0 = address + entries[first + index + 0];
        entry1 = address + entries[first + index + 1];
        entry2 = address + entries[first + index + 2];
        entry3 = address + entries[first + index + 3];
        sum0 = fromMemorySegment(SPECIES, MEMORY, entry0 + 0, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 0, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 0, ORDER)).lanewise(XOR, sum0.lanewise(ADD, sum0)).lanewise(XOR, ZERO.blend(REDUCTION, sum0.compare(LT, ZERO)));
        sum1 = fromMemorySegment(SPECIES, MEMORY, entry0 + 32, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 32, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 32, ORDER)).lanewise(XOR, sum1.lanewise(ADD, sum1)).lanewise(XOR, ZERO.blend(REDUCTION, sum1.compare(LT, ZERO)));
        sum2 = fromMemorySegment(SPECIES, MEMORY, entry0 + 64, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 64, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 64, ORDER)).lanewise(XOR, sum2.lanewise(ADD, sum2)).lanewise(XOR, ZERO.blend(REDUCTION, sum2.compare(LT, ZERO)));
        sum3 = fromMemorySegment(SPECIES, MEMORY, entry0 + 96, ORDER).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry1 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry2 + 96, ORDER)).lanewise(XOR, fromMemorySegment(SPECIES, MEMORY, entry3 + 96, ORDER)).lanewise(XOR, sum3.lanewise(ADD, sum3)).lanewise(XOR, ZERO.blend(REDUCTION, sum3.compare(LT, ZERO)));
      }
      byte[] output = outputs[row];
      sum0.intoArray(output, start + position + 0);
      sum1.intoArray(output, start + position + 32);
      sum2.intoArray(output, start + position + 64);
      sum3.intoArray(output, start + position + 96);
    }
  }
}
