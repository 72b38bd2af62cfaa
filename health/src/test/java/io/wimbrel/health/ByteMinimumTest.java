package io.wimbrel.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteMinimumTest {
  @Test
  void matchesAByteLoopAtRandomOffsetsAndLengths() {
    var random = new SplittableRandom(1);
    byte[] bytes = new byte[48];
    for (int round = 0; round < 50_000; round++) {
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) random.nextInt(random.nextInt(30) == 0 ? 256 : 64);
      }
      int start = random.nextInt(9);
      int count = random.nextInt(1, 34);
      var expected =
          IntStream.range(start, start + count).map(i -> bytes[i] & 0xFF).summaryStatistics();
      assertThat(ByteMinimum.findMinimum(bytes, start, count))
          .isEqualTo(expected.getMax() > 63 ? -1 : expected.getMin());
    }
  }
}
