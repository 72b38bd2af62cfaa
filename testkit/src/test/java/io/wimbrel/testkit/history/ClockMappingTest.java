package io.wimbrel.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.ClockSampled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockMappingTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long OFFSET = 7_000_000_000_000_000_123L;

  /** The clock's rate changes after 50 s. */
  private static LongUnaryOperator createRunnerClock(double firstDrift, double secondDrift) {
    return time ->
        OFFSET
            + time
            + Math.round(
                firstDrift * (double) Math.min(time, 50 * SECOND)
                    + secondDrift * (double) Math.max(0, time - 50 * SECOND));
  }

  /** From 30 s to 70 s the node is overloaded, which delays only the responses. */
  private static List<ClockSampled> createSamples(LongUnaryOperator runnerClock) {
    var random = new Random(1);
    var samples = new ArrayList<ClockSampled>();
    for (int second = 0; second < 100; second++) {
      long arrival = second * SECOND + random.nextLong(MILLISECOND / 5, MILLISECOND);
      long overloadDelay = second >= 30 && second < 70 ? 200 * MILLISECOND : 0;
      samples.add(
          ClockSampled.newBuilder()
              .setSentNs(second * SECOND)
              .setRunnerNs(runnerClock.applyAsLong(arrival))
              .setReceivedNs(
                  arrival + overloadDelay + random.nextLong(MILLISECOND / 5, MILLISECOND))
              .build());
    }
    return samples;
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5e-5, 5e-5", "9e-4, -9e-4", "-9e-4, 2e-4"})
  void keepsOrderAndBoundsTheError(double firstDrift, double secondDrift) {
    LongUnaryOperator runnerClock = createRunnerClock(firstDrift, secondDrift);
    var mapping = new ClockMapping("worker-0.0", createSamples(runnerClock));
    long previousTime = Long.MIN_VALUE;
    for (long time = -SECOND; time < 110 * SECOND; time += 7 * MILLISECOND) {
      ClockMapping.Estimate estimate = mapping.convertTime(time);
      assertThat(Math.abs(estimate.timeNanos() - runnerClock.applyAsLong(time)))
          .isLessThanOrEqualTo(estimate.maxErrorNanos());
      assertThat(estimate.timeNanos()).isGreaterThan(previousTime);
      previousTime = estimate.timeNanos();
    }
  }

  @Test
  void ignoresAsymmetricDelaysDuringOverload() {
    LongUnaryOperator runnerClock = createRunnerClock(5e-5, 5e-5);
    var mapping = new ClockMapping("worker-0.0", createSamples(runnerClock));
    long error =
        mapping.convertTime(55 * SECOND).timeNanos() - runnerClock.applyAsLong(55 * SECOND);
    assertThat(Math.abs(error)).isLessThan(MILLISECOND / 10);
  }

  @Test
  void rejectsClockJump() {
    List<ClockSampled> samples = createSamples(time -> time < 10 * SECOND ? time : time + SECOND);
    assertThatThrownBy(() -> new ClockMapping("worker-0.0", samples))
        .hasMessageContaining("clock of worker-0.0 jumped");
  }
}
