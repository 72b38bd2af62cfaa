package io.wimbrel.health;

import static io.wimbrel.health.ChunkStates.PAGE_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtentScannerTest {
  private final ChunkStates chunks = new ChunkStates(new HealthOptions(10, 30, 25));
  private final ExtentScanner scanner = new ExtentScanner(chunks);

  @Test
  void matchesAChunkLoopWithFlagsAndUnavailableChunksAroundAPageBoundary() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      for (int chunkIndex = PAGE_SIZE - 40; chunkIndex < PAGE_SIZE + 40; chunkIndex++) {
        int flags = random.nextInt(10) == 0 ? random.nextInt(4) * ChunkStates.MOVING : 0;
        chunks.setState(chunkIndex, random.nextInt(8, 41) | flags);
      }
      int[] expectedMinima = new int[ExtentScanner.BATCH_SIZE];
      for (int i = 0; i < expectedMinima.length; i++) {
        int start = PAGE_SIZE + random.nextInt(-40, 20);
        int count = Math.min(random.nextInt(20), PAGE_SIZE - start % PAGE_SIZE);
        scanner.firstChunks[i] = start;
        scanner.chunkCounts[i] = count;
        expectedMinima[i] =
            IntStream.range(start, start + count)
                .map(chunks::getState)
                .map(chunks::getMinima)
                .reduce(Minima.EMPTY, Minima::combineMinima);
      }

      assertThat(scanner.computeMinima()).isEqualTo(expectedMinima);
    }
  }

  @Test
  void returnsEmptyMinimaWithoutChunks() {
    assertThat(scanner.computeMinima()).containsOnly(Minima.EMPTY);
  }
}
