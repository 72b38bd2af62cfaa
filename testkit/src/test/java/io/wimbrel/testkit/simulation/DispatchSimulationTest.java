package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small versions of the emergency on 5,000 hosts, in virtual time. */
class DispatchSimulationTest {
  @TempDir Path directory;

  @Test
  void leasesThatExpireOnSlowHostsLeaveNoWorkerIdle() {
    DispatchResult result =
        DispatchSimulation.runOutage(
            new DispatchOptions(1, 600, 16, 2, 24_000, 780, 0, 0, 0), directory);

    assertThat(result.busyWorkerCounts().subList(0, 20)).containsOnly(16L);
  }

  @Test
  void lastChunksAtRiskAreRepeatedEarly() {
    DispatchResult result =
        DispatchSimulation.runOutage(
            new DispatchOptions(1, 600, 16, 2, 3500, 780, 1, 0, 0), directory);

    assertThat(result.timeToSafetyS()).isLessThan(10);
  }
}
