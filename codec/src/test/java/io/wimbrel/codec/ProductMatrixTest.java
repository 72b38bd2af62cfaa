package io.wimbrel.codec;

import static io.wimbrel.codec.CodingKernelTest.createRows;
import static io.wimbrel.codec.ReferenceCode.choosePieces;
import static io.wimbrel.codec.ReferenceCode.computeContribution;
import static io.wimbrel.codec.ReferenceCode.computeSubBlocks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProductMatrixTest {
  private static final List<CodingKernel> KERNELS =
      List.of(new ScalarKernel(), new ShuffleKernel(), new HornerKernel());

  @Test
  void anyTenPiecesDetermineAllOthers() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      long sourceMask = choosePieces(random, ~0L, 10);
      long targetMask = choosePieces(random, ~sourceMask, random.nextInt(1, 40));
      byte[][] data = createRows(random, 90, 5);
      assertComputes(
          ProductMatrix.createConversion(KERNELS.get(seed % 3), sourceMask, targetMask),
          computeSubBlocks(data, sourceMask),
          computeSubBlocks(data, targetMask),
          random);
    }
  }

  @Test
  void contributionsDetermineTheTargetsOfAlmostEverySystem() {
    int singularCount = 0;
    for (int seed = 0; seed < 900; seed++) {
      var random = new SplittableRandom(seed);
      int targetCount = 1 + seed / 100;
      long targetMask = choosePieces(random, ~0L, targetCount);
      long sourceMask = choosePieces(random, ~targetMask, 19 - targetCount);
      var system = new RepairSystem(sourceMask, targetMask);
      if (!system.isSolvable()) {
        singularCount++;
        continue;
      }
      byte[][] data = createRows(random, 90, 5);
      List<byte[]> contributions = new ArrayList<>();
      for (int source : PieceMasks.toIndexes(sourceMask)) {
        for (int target : PieceMasks.toIndexes(targetMask)) {
          contributions.add(computeContribution(data, source, target));
        }
      }
      assertComputes(
          system.createProgram(KERNELS.get(seed % 3)),
          contributions.toArray(byte[][]::new),
          computeSubBlocks(data, targetMask),
          random);
    }
    assertThat(singularCount).isLessThan(18);
  }

  @Test
  void oneSubBlockOfEighteenPiecesDeterminesThatOfAnyOther() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      long sourceMask = choosePieces(random, ~0L, 18);
      long targetMask = choosePieces(random, ~sourceMask, 3);
      int spareIndex = random.nextInt(40, 49);
      byte[][] data = createRows(random, 90, 5);
      assertComputes(
          ProductMatrix.createColumnDecoding(KERNELS.get(seed % 3), sourceMask, targetMask),
          computeColumn(data, sourceMask, spareIndex),
          computeColumn(data, targetMask, spareIndex),
          random);
    }
  }

  @Test
  void rejectsSourceThatIsAlsoTarget() {
    assertThatThrownBy(() -> ProductMatrix.createConversion(new ScalarKernel(), 0x3ff, 1))
        .hasMessageContaining("sourceMask was 0x3ff and targetMask was 0x1");
  }

  private static byte[][] computeColumn(byte[][] data, long pieceMask, int spareIndex) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask))
        .mapToObj(index -> computeContribution(data, index, spareIndex))
        .toArray(byte[][]::new);
  }

  /** Extends all rows to a random length by repeating their columns in one random order. */
  private static void assertComputes(
      CodingProgram program, byte[][] inputs, byte[][] expected, SplittableRandom random) {
    int length = random.nextInt(1, random.nextInt(10) == 0 ? 10_000 : 600);
    int[] columns = random.ints(length, 0, inputs[0].length).toArray();
    byte[][] actual = createRows(random, expected.length, length);
    program.computeRows(
        Rows.wrapArrays(selectColumns(inputs, columns)), Rows.wrapArrays(actual), length);
    assertThat(Arrays.deepEquals(actual, selectColumns(expected, columns))).isTrue();
  }

  private static byte[][] selectColumns(byte[][] rows, int[] columns) {
    byte[][] selected = new byte[rows.length][columns.length];
    for (int row = 0; row < rows.length; row++) {
      for (int position = 0; position < columns.length; position++) {
        selected[row][position] = rows[row][columns[position]];
      }
    }
    return selected;
  }
}
