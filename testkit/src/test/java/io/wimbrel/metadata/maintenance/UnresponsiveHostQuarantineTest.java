package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One host ignores all reads while the other hosts answer them, in simulated time. */
class UnresponsiveHostQuarantineTest {
  @AutoClose private final MaintenanceFixture fixture;

  UnresponsiveHostQuarantineTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 60);
    fixture.reconcileHosts();
  }

  @Test
  @ExpectedToFail(
      value = "A host is quarantined only after five unanswered audit visits",
      withExceptions = AssertionError.class)
  void quarantinesAHostThatIgnoresReadsWithinOneMinute() {
    fixture.stallRequests("readPiece", 1);

    int elapsedSeconds = 0;
    while (elapsedSeconds < 400 && !fixture.getHost(1).getStatus().getQuarantined()) {
      fixture.runJobs(Duration.ofSeconds(1));
      elapsedSeconds++;
    }

    assertThat(elapsedSeconds).as("seconds until host 1 is quarantined").isLessThanOrEqualTo(60);
  }
}
