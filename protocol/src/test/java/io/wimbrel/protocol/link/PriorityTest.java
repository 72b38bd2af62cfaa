package io.wimbrel.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PriorityTest {
  @Test
  void chunksAtRiskNearSafetyShareOneRank() {
    assertThat(IntStream.rangeClosed(15, 19).map(PriorityTest::getRank)).containsOnly(getRank(15));
  }

  @Test
  void otherChunksAreRankedByHealth() {
    assertThat(IntStream.of(10, 11, 14, 15, 20, 21, 27).map(PriorityTest::getRank))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private static int getRank(int health) {
    return Priority.ofChunk(health, 10, 20).getRank();
  }
}
