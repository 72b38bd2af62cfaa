package io.wimbrel.protocol.piece;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathDelayTest {
  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 100})
  void measuresAQueueDespiteClockOffsetAndDrift(int driftPartsPerMillion) {
    var path = new PathDelay();
    for (long second = 0; second < 100_000; second += 10) {
      long idleNanos = -123_456_789_000L + second * 1000 * driftPartsPerMillion;
      long nowNanos = TimeUnit.SECONDS.toNanos(second);

      assertThat(path.computeQueueNanos(idleNanos, nowNanos)).isZero();
      assertThat(path.computeQueueNanos(idleNanos + 40_000_000, nowNanos)).isEqualTo(40_000_000);
    }
  }
}
