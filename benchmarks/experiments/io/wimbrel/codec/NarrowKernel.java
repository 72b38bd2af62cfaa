package io.wimbrel.codec;

import static jdk.incubator.vector.ByteVector.fromArray;
import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Nibble tables with 128-bit vectors, whose shuffle is one instruction. Single-threaded, for 10 inputs. */
final class NarrowKernel implements CodingKernel {
  static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_128;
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
    for (int index = 0; index < outputs.length * 10; index++) for (int lane = 0; lane < 32; lane++)
      MEMORY.set(java.lang.foreign.ValueLayout.JAVA_BYTE, tables + index * 32 + lane, (byte) GaloisField.multiplyElements(matrix[index] & 255, lane < 16 ? lane : (lane - 16) << 4));
    for (int position = start; position < end; position += BLOCK) {
      prefetchBlock(inputs, outputs, start, position, end);
      int row = 0;
      for (; row + 4 <= outputs.length; row += 4) multiply4Rows(tables + row * 320, inputs, outputs, row, Math.min(position, end - BLOCK));
      if (row < outputs.length) multiply2Rows(tables + row * 320, inputs, outputs, row, Math.min(position, end - BLOCK));
    }
  }

  static void multiply2Rows(long tables, byte[][] inputs, byte[][] outputs, int row, int start) {
    for (int position = start; position < start + BLOCK; position += 64) {
      var sum00 = ByteVector.zero(SPECIES);
      var sum01 = ByteVector.zero(SPECIES);
      var sum02 = ByteVector.zero(SPECIES);
      var sum03 = ByteVector.zero(SPECIES);
      var sum10 = ByteVector.zero(SPECIES);
      var sum11 = ByteVector.zero(SPECIES);
      var sum12 = ByteVector.zero(SPECIES);
      var sum13 = ByteVector.zero(SPECIES);
      for (int column = 0; column < inputs.length; column++) {
        long address = (tables + column * 32L) & MASK;
        var lowTable0 = fromMemorySegment(SPECIES, MEMORY, address + 0, ORDER);
        var highTable0 = fromMemorySegment(SPECIES, MEMORY, address + 16, ORDER);
        var lowTable1 = fromMemorySegment(SPECIES, MEMORY, address + 320, ORDER);
        var highTable1 = fromMemorySegment(SPECIES, MEMORY, address + 336, ORDER);
        var low0 = fromArray(SPECIES, inputs[column], position + 0);
        var high0 = low0.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum00 = sum00.lanewise(XOR, low0.selectFrom(lowTable0)).lanewise(XOR, high0.selectFrom(highTable0));
        sum10 = sum10.lanewise(XOR, low0.selectFrom(lowTable1)).lanewise(XOR, high0.selectFrom(highTable1));
        var low1 = fromArray(SPECIES, inputs[column], position + 16);
        var high1 = low1.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum01 = sum01.lanewise(XOR, low1.selectFrom(lowTable0)).lanewise(XOR, high1.selectFrom(highTable0));
        sum11 = sum11.lanewise(XOR, low1.selectFrom(lowTable1)).lanewise(XOR, high1.selectFrom(highTable1));
        var low2 = fromArray(SPECIES, inputs[column], position + 32);
        var high2 = low2.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum02 = sum02.lanewise(XOR, low2.selectFrom(lowTable0)).lanewise(XOR, high2.selectFrom(highTable0));
        sum12 = sum12.lanewise(XOR, low2.selectFrom(lowTable1)).lanewise(XOR, high2.selectFrom(highTable1));
        var low3 = fromArray(SPECIES, inputs[column], position + 48);
        var high3 = low3.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum03 = sum03.lanewise(XOR, low3.selectFrom(lowTable0)).lanewise(XOR, high3.selectFrom(highTable0));
        sum13 = sum13.lanewise(XOR, low3.selectFrom(lowTable1)).lanewise(XOR, high3.selectFrom(highTable1));
      }
      sum00.intoArray(outputs[row + 0], position + 0);
      sum01.intoArray(outputs[row + 0], position + 16);
      sum02.intoArray(outputs[row + 0], position + 32);
      sum03.intoArray(outputs[row + 0], position + 48);
      sum10.intoArray(outputs[row + 1], position + 0);
      sum11.intoArray(outputs[row + 1], position + 16);
      sum12.intoArray(outputs[row + 1], position + 32);
      sum13.intoArray(outputs[row + 1], position + 48);
    }
  }

  static void multiply4Rows(long tables, byte[][] inputs, byte[][] outputs, int row, int start) {
    for (int position = start; position < start + BLOCK; position += 32) {
      var sum00 = ByteVector.zero(SPECIES);
      var sum01 = ByteVector.zero(SPECIES);
      var sum10 = ByteVector.zero(SPECIES);
      var sum11 = ByteVector.zero(SPECIES);
      var sum20 = ByteVector.zero(SPECIES);
      var sum21 = ByteVector.zero(SPECIES);
      var sum30 = ByteVector.zero(SPECIES);
      var sum31 = ByteVector.zero(SPECIES);
      for (int column = 0; column < inputs.length; column++) {
        long address = (tables + column * 32L) & MASK;
        var lowTable0 = fromMemorySegment(SPECIES, MEMORY, address + 0, ORDER);
        var highTable0 = fromMemorySegment(SPECIES, MEMORY, address + 16, ORDER);
        var lowTable1 = fromMemorySegment(SPECIES, MEMORY, address + 320, ORDER);
        var highTable1 = fromMemorySegment(SPECIES, MEMORY, address + 336, ORDER);
        var lowTable2 = fromMemorySegment(SPECIES, MEMORY, address + 640, ORDER);
        var highTable2 = fromMemorySegment(SPECIES, MEMORY, address + 656, ORDER);
        var lowTable3 = fromMemorySegment(SPECIES, MEMORY, address + 960, ORDER);
        var highTable3 = fromMemorySegment(SPECIES, MEMORY, address + 976, ORDER);
        var low0 = fromArray(SPECIES, inputs[column], position + 0);
        var high0 = low0.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum00 = sum00.lanewise(XOR, low0.selectFrom(lowTable0)).lanewise(XOR, high0.selectFrom(highTable0));
        sum10 = sum10.lanewise(XOR, low0.selectFrom(lowTable1)).lanewise(XOR, high0.selectFrom(highTable1));
        sum20 = sum20.lanewise(XOR, low0.selectFrom(lowTable2)).lanewise(XOR, high0.selectFrom(highTable2));
        sum30 = sum30.lanewise(XOR, low0.selectFrom(lowTable3)).lanewise(XOR, high0.selectFrom(highTable3));
        var low1 = fromArray(SPECIES, inputs[column], position + 16);
        var high1 = low1.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
        sum01 = sum01.lanewise(XOR, low1.selectFrom(lowTable0)).lanewise(XOR, high1.selectFrom(highTable0));
        sum11 = sum11.lanewise(XOR, low1.selectFrom(lowTable1)).lanewise(XOR, high1.selectFrom(highTable1));
        sum21 = sum21.lanewise(XOR, low1.selectFrom(lowTable2)).lanewise(XOR, high1.selectFrom(highTable2));
        sum31 = sum31.lanewise(XOR, low1.selectFrom(lowTable3)).lanewise(XOR, high1.selectFrom(highTable3));
      }
      sum00.intoArray(outputs[row + 0], position + 0);
      sum01.intoArray(outputs[row + 0], position + 16);
      sum10.intoArray(outputs[row + 1], position + 0);
      sum11.intoArray(outputs[row + 1], position + 16);
      sum20.intoArray(outputs[row + 2], position + 0);
      sum21.intoArray(outputs[row + 2], position + 16);
      sum30.intoArray(outputs[row + 3], position + 0);
      sum31.intoArray(outputs[row + 3], position + 16);
    }
  }
}
