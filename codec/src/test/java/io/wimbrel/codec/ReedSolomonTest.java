package io.wimbrel.codec;

import static io.wimbrel.codec.CodingKernelTest.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReedSolomonTest {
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
}
