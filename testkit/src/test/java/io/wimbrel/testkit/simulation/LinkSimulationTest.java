package io.wimbrel.testkit.simulation;

import static io.wimbrel.protocol.config.ErasureCodeName.REED_SOLOMON;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class LinkSimulationTest {
  private static final Duration MAX_STALL = Duration.ofSeconds(30);

  @TempDir Path directory;

  @Test
  void newWorkersReachSafetyAndPriorityShortensReads() {
    LinkSimulationResult result = runOutage(Ablation.NONE, "first");
    LinkSimulationResult withoutPriority = runOutage(Ablation.PRIORITY, "second");

    assertThat(result.chunksAtRisk()).isGreaterThan(100);
    assertThat(result.failedReads()).isZero();
    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 1.5 * result.limitS());
    assertThat(Collections.max(result.uplinkPercents())).isBetween(90, 100);
    assertThat(result.readP99S()).isLessThan(withoutPriority.readP99S());
  }

  @Test
  void repairDoesNotStallOnSlowLinksThatClientsSaturate() {
    assertThat(measureFirstCommit(0.015)).isLessThan(MAX_STALL);
  }

  @Test
  void repairDoesNotStallWhenEveryLinkTakesTwelveSecondsPerPiece() {
    assertThat(measureFirstCommit(0.01)).isLessThan(MAX_STALL);
  }

  @Test
  @ExpectedToFail(
      value = "The fastest links take 35 s for one download and one upload, even without clients",
      withExceptions = AssertionError.class)
  void repairDoesNotStallWhenEveryLinkTakesSeventeenSecondsPerPiece() {
    assertThat(measureFirstCommit(0.007)).isLessThan(MAX_STALL);
  }

  @Test
  void workersThatHaveRepairedBeforeSaturateTheLinks() {
    LinkSimulationResult result =
        LinkSimulation.runOutage(
            new LinkSimulationOptions(
                1, 100, 4, 250, 26, 10, 40, 1, 0, 3, Ablation.NONE, REED_SOLOMON),
            directory);

    assertThat(result.chunksAtRisk()).isGreaterThan(100);
    assertThat(result.timeToSafetyS()).isBetween(result.limitS(), 1.5 * result.limitS());
  }

  private Duration measureFirstCommit(double linkScale) {
    return LinkSimulation.measureFirstCommit(
        new LinkSimulationOptions(
            1, 100, 2, 50, 26, 8, 0, linkScale, 0, 2, Ablation.NONE, REED_SOLOMON),
        directory);
  }

  private LinkSimulationResult runOutage(Ablation ablation, String name) {
    return LinkSimulation.runOutage(
        new LinkSimulationOptions(1, 100, 4, 250, 26, 30, 0, 1, 0, 3, ablation, REED_SOLOMON),
        directory.resolve(name));
  }
}
