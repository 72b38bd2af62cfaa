package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkSimulationTest {
  @TempDir Path directory;

  @Test
  void repairsSaturateTheLinksAndPriorityShortensReads() {
    LinkSimulationResult result = runOutage(Ablation.NONE, "first");
    LinkSimulationResult withoutPriority = runOutage(Ablation.PRIORITY, "second");

    assertThat(result.chunksAtRisk()).isGreaterThan(100);
    assertThat(result.failedReads()).isZero();
    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 1.5 * result.limitS());
    assertThat(result.readP99S()).isLessThan(withoutPriority.readP99S());
  }

  private LinkSimulationResult runOutage(Ablation ablation, String name) {
    return LinkSimulation.runOutage(
        new LinkSimulationOptions(1, 100, 4, 250, 26, 30, 0, 1, 0, 3, ablation),
        directory.resolve(name));
  }
}
