package io.wimbrel.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withPrecision;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChurnEstimatorTest {
  private static final double PIECES_PER_HOST = 1000;

  /** The chunks of 5,000 hosts. */
  private static final long CHUNK_COUNT = 170_000;

  private final ChurnEstimator estimator = new ChurnEstimator();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 0.01, 0.001})
  void measuresChurnOfAnyFrequency(double departuresPerS) {
    addChurn(departuresPerS, (int) (150 / departuresPerS));

    ChurnEstimator.Estimate estimate = estimator.estimateChurn(CHUNK_COUNT);
    double expectedRate = departuresPerS * PIECES_PER_HOST;
    assertThat(estimate.piecesPerS()).isCloseTo(expectedRate, withinPercentage(30));
    assertThat(estimate.minPiecesPerS()).isBetween(0.4 * expectedRate, estimate.piecesPerS());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 31, 600})
  void ignoresAnOutageThatIsDetectedInBatches(int uptimeS) {
    addChurn(0, uptimeS);
    for (int second = 0; second < 2000; second++) {
      estimator.addSecond(second < 3 ? 130 * PIECES_PER_HOST : 0);
      assertThat(estimator.estimateChurn(CHUNK_COUNT)).isEqualTo(new ChurnEstimator.Estimate(0, 0));
    }
  }

  @Test
  void followsChurnThatBeginsAfterHoursWithoutLoss() {
    addChurn(0, 20_000);
    addChurn(0.7, 30);

    assertThat(estimator.estimateChurn(CHUNK_COUNT).minPiecesPerS())
        .isGreaterThan(0.3 * PIECES_PER_HOST);
  }

  @Test
  void provesChurnSoonerIfItLowersTheHealthOfMostChunks() {
    for (int second = 0; second < 24; second++) {
      estimator.addSecond(second % 6 == 0 ? PIECES_PER_HOST : 0);
    }

    assertThat(estimator.estimateChurn(CHUNK_COUNT).minPiecesPerS()).isZero();
    assertThat(estimator.estimateChurn(2000).minPiecesPerS()).isEqualTo(125, withPrecision(1.0));
  }

  @Test
  void provesNoChurnWhileEveryHostReturns() {
    for (int second = 0; second < 3600; second++) {
      estimator.addSecond(
          second % 10 == 0 ? PIECES_PER_HOST : second % 10 == 7 ? -PIECES_PER_HOST : 0);
      assertThat(estimator.estimateChurn(CHUNK_COUNT).minPiecesPerS()).isZero();
    }
  }

  private void addChurn(double departuresPerS, int durationS) {
    for (int second = 0; second < durationS; second++) {
      estimator.addSecond(random.nextDouble() < departuresPerS ? PIECES_PER_HOST : 0);
    }
  }
}
