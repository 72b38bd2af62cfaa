package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.RepairFlow;
import io.wimbrel.protocol.v1.SchedulerStatus;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SafetyForecastTest {
  /** 1,000 chunks have 19 pieces, and 100,000 have 20. */
  private static final HealthHistogram HISTOGRAM =
      new HealthHistogram(
          IntStream.rangeClosed(0, 30)
              .mapToObj(health -> health == 19 ? 1000L : health == 20 ? 100_000L : 0L)
              .toList());

  private final RepairFlow.Builder flow = RepairFlow.newBuilder().setPiecesRebuiltPerS(100);

  @Test
  void dividesTheChunksAtRiskByTheRateWithoutChurn() {
    assertThat(predictSeconds(0)).isEqualTo(10);
  }

  @Test
  void subtractsTheChunksThatChurnPutsAtRisk() {
    assertThat(predictSeconds(80)).isCloseTo(50, withinPercentage(5));
  }

  @Test
  void predictsNoSafetyOnlyOnceTheRateOfRepairIsMeasured() {
    assertThat(predictSeconds(120)).isNaN();
    flow.setSaturatedPiecesPerS(100);
    assertThat(predictSeconds(120)).isInfinite();
  }

  private double predictSeconds(double churnPiecesPerS) {
    return SafetyForecast.predictSeconds(
        ConfigFiles.createStandaloneConfig(Map.of()),
        HISTOGRAM,
        1000,
        SchedulerStatus.newBuilder()
            .setRepairsPerS(100)
            .setFlow(flow.setChurnPiecesPerS(churnPiecesPerS))
            .build());
  }
}
