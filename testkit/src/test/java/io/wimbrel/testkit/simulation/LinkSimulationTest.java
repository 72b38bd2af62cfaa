package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class LinkSimulationTest {
  @TempDir Path directory;

  @Test
  void newWorkersReachSafetyAndPriorityShortensReads() {
    LinkSimulationResult result = runOutage(Ablation.NONE, "first");
    LinkSimulationResult withoutPriority = runOutage(Ablation.PRIORITY, "second");

    assertThat(result.chunksAtRisk()).isGreaterThan(100);
    assertThat(result.failedReads()).isZero();
    // New workers have earned no metadata reads, so they begin with a few repairs each.
    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 2.5 * result.limitS());
    assertThat(result.readP99S()).isLessThan(withoutPriority.readP99S());
  }

  @Test
  @ExpectedToFail(
      value = "New workers have earned no metadata reads, so they begin with a few repairs each",
      withExceptions = AssertionError.class)
  void newWorkersSaturateTheLinks() {
    LinkSimulationResult result = runOutage(Ablation.NONE, "first");

    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 1.5 * result.limitS());
  }

  @Test
  void workersThatHaveRepairedBeforeSaturateTheLinks() {
    LinkSimulationResult result =
        LinkSimulation.runOutage(
            new LinkSimulationOptions(1, 100, 4, 250, 26, 10, 40, 1, 0, 3, Ablation.NONE),
            directory);

    assertThat(result.chunksAtRisk()).isGreaterThan(100);
    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 1.5 * result.limitS());
  }

  private LinkSimulationResult runOutage(Ablation ablation, String name) {
    return LinkSimulation.runOutage(
        new LinkSimulationOptions(1, 100, 4, 250, 26, 30, 0, 1, 0, 3, ablation),
        directory.resolve(name));
  }
}
