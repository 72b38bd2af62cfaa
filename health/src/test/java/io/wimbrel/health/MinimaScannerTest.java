package io.wimbrel.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.api.Test;

class MinimaScannerTest {
  @Test
  void matchesByteWiseMinimaForAnySchemeStateAndLength() {
    var random = new Random(1);
    for (int dataPieces = 1; dataPieces <= 62; dataPieces++) {
      var chunks = new ChunkStates(new HealthOptions(dataPieces, 62, 62));
      for (int trial = 0; trial < 2000; trial++) {
        chunks.setRepairThreshold(random.nextInt(63));
        int count = 1 + random.nextInt(20);
        int first = ChunkStates.PAGE_SIZE - count - random.nextInt(10);
        int expected = Minima.EMPTY;
        for (int i = 0; i < count; i++) {
          int state = random.nextInt(256);
          chunks.setState(first + i, state);
          expected = Minima.combineMinima(expected, chunks.getMinima(state));
        }
        assertEquals(expected, chunks.scanMinima(first, count));
      }
    }
  }
}
