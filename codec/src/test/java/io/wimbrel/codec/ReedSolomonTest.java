package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReedSolomonTest {
  @Test
  void fieldMultiplicationMatchesPolynomialArithmetic() {
    for (int left = 0; left < 256; left++) {
      for (int right = 0; right < 256; right++) {
        int expected = 0;
        for (int bit = 7; bit >= 0; bit--) {
          expected = (expected << 1) ^ ((expected >>> 7) * 0x11d) ^ (((right >>> bit) & 1) * left);
        }
        assertThat(GaloisField.multiplyElements(left, right)).isEqualTo(expected);
      }
    }
  }

  @Test
  void vectorKernelsMatchScalarKernelOnUnalignedRanges() {
    for (int seed = 0; seed < 400; seed++) {
      assertMatchesScalarKernel(new ShuffleKernel(), seed);
      assertMatchesScalarKernel(new HornerKernel(), seed);
    }
  }

  @Test
  void concurrentHornerCallsDoNotShareTables() {
    int threadCount = 8 * Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, 1000)
          .mapToObj(seed ->
              CompletableFuture.runAsync(
                  () -> assertMatchesScalarKernel(new HornerKernel(), seed), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void anyDataPieceCountOfPiecesRebuildsAllOthers() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int totalPieces = random.nextInt(2, ErasureScheme.MAX_TOTAL_PIECES + 1);
      ErasureScheme scheme = new ErasureScheme(random.nextInt(1, totalPieces), totalPieces);
      int length = random.nextInt(1, 300);
      long allMask = scheme.getAllPiecesMask();
      byte[][] expected = createRows(random, totalPieces, length);
      ReedSolomon.createScalar(scheme)
          .computePieces(
              expected,
              scheme.getDataPiecesMask(),
              allMask & ~scheme.getDataPiecesMask(),
              0,
              length);

      byte[][] actual = createRows(random, totalPieces, length);
      long sourceMask = 0;
      while (Long.bitCount(sourceMask) < scheme.dataPieces()) {
        int index = random.nextInt(totalPieces);
        sourceMask |= 1L << index;
        actual[index] = expected[index].clone();
      }
      ReedSolomon.createVectorized(scheme)
          .computePieces(actual, sourceMask, allMask & ~sourceMask, 0, length);
      assertThat(Arrays.deepEquals(actual, expected)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void rejectsTooFewSources() {
    ReedSolomon code = ReedSolomon.createVectorized(new ErasureScheme(3, 5));
    assertThatThrownBy(() -> code.computePieces(new byte[5][8], 0b11, 0b100, 0, 8))
        .hasMessageContaining("sourceMask was 0x3");
  }

  private static void assertMatchesScalarKernel(CodingKernel kernel, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int start = random.nextInt(70);
    int end = start + random.nextInt(seed % 50 == 49 ? 40_000 : 1600);
    byte[][] inputs = createRows(random, random.nextInt(1, 14), end + 5);
    byte[][] expected = createRows(random, random.nextInt(14), end + 5);
    byte[][] actual = Arrays.stream(expected).map(byte[]::clone).toArray(byte[][]::new);
    byte[] matrix = createRows(random, 1, inputs.length * expected.length)[0];
    new ScalarKernel().multiplyMatrix(matrix, inputs, expected, start, end);
    kernel.multiplyMatrix(matrix, inputs, actual, start, end);
    assertThat(Arrays.deepEquals(actual, expected)).as("%s, seed %d", kernel, seed).isTrue();
  }

  private static byte[][] createRows(SplittableRandom random, int rowCount, int length) {
    byte[][] rows = new byte[rowCount][length];
    for (byte[] row : rows) {
      random.nextBytes(row);
    }
    return rows;
  }
}
