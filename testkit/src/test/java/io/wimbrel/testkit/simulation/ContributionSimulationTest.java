package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ErasureCodeName;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContributionSimulationTest {
  @TempDir Path directory;

  @Test
  void repairFrom25To30MovesFewerBytesWithContributions() {
    double wholeGib = measureDrainedGib(ErasureCodeName.REED_SOLOMON);
    double contributionGib = measureDrainedGib(ErasureCodeName.PRODUCT_MATRIX);

    // Five pieces take 7.8 downloaded ones instead of 10.
    assertThat(contributionGib / wholeGib).isBetween(0.84, 0.9);
  }

  private double measureDrainedGib(ErasureCodeName code) {
    var options = new LinkSimulationOptions(1, 100, 2, 500, 26, 1, 0, 1, 0, 0, Ablation.NONE, code);
    return LinkSimulation.runOutage(options, directory.resolve(code.name())).drainedGib();
  }
}
