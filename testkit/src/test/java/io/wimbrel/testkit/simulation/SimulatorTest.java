package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatorTest {
  @TempDir Path directory;

  @Test
  void fixedSeedsHoldEveryInvariant() {
    SimulationSummary summary = runSeeds(0, 100);

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.repairedChunks()).isGreaterThan(10_000);
    assertThat(summary.maxQueuedChunks()).isEqualTo(1000);
  }

  @Test
  void recordsUnchangedReportOfSilentShardAfterLeaseExpiry() {
    assertThat(runSeeds(38_809, 1).failures()).isEmpty();
  }

  @Test
  void seedsReproduceTheirRuns() {
    assertThat(runSeeds(101, 5)).isEqualTo(runSeeds(101, 5));
  }

  private SimulationSummary runSeeds(long firstSeed, int seedCount) {
    return Simulator.runSeeds(
        new Simulator.Options(firstSeed, seedCount, 0, 4, directory), _ -> {});
  }
}
