package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodingKernelTest {
  @Test
  void fieldMultiplicationMatchesPolynomialArithmetic() {
    for (int left = 0; left < 256; left++) {
      for (int right = 0; right < 256; right++) {
        assertThat(GaloisField.multiplyElements(left, right))
            .isEqualTo(ReferenceCode.multiplyElements(left, right));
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

  private static void assertMatchesScalarKernel(CodingKernel kernel, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int start = random.nextInt(70);
    int end = start + random.nextInt(seed % 50 == 49 ? 40_000 : 1600);
    int inputCount = random.nextInt(1, seed % 2 == 0 ? 14 : 80);
    int outputCount = random.nextInt(23);
    Rows inputs =
        new Rows(
            createRows(random, inputCount, end + 99), random.ints(inputCount, 0, 95).toArray());
    byte[][] expected = createRows(random, outputCount, end + 99);
    byte[][] actual = Arrays.stream(expected).map(byte[]::clone).toArray(byte[][]::new);
    int[] offsets = random.ints(outputCount, 0, 95).toArray();
    byte[] matrix = createRows(random, 1, inputCount * outputCount)[0];
    ScalarKernel.multiplyRows(matrix, inputs, new Rows(expected, offsets), start, end);
    kernel
        .prepareMatrix(matrix, inputCount)
        .multiplyRows(inputs, new Rows(actual, offsets), start, end);
    assertThat(Arrays.deepEquals(actual, expected)).as("%s, seed %d", kernel, seed).isTrue();
  }

  static byte[][] createRows(SplittableRandom random, int rowCount, int length) {
    byte[][] rows = new byte[rowCount][length];
    for (byte[] row : rows) {
      random.nextBytes(row);
    }
    return rows;
  }
}
