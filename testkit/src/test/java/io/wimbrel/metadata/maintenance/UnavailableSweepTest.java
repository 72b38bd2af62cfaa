package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.ShardHealth;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnavailableSweepTest {
  @AutoClose private final MaintenanceFixture fixture;

  UnavailableSweepTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 1);
    fixture.reconcileHosts();
  }

  @Test
  void schedulesAChunkThatOfflineHostsServe() {
    fixture.stallRequests("readPiece", 3, 4);
    fixture.setOnline(false, 2, 3, 4);
    fixture.runJobs(Duration.ofSeconds(5));
    assertThat(getSchedulableMinimum()).isOne();

    fixture.stallRequests("readPiece", 2, 3, 4);
    fixture.runJobs(Duration.ofSeconds(35));
    assertThat(getSchedulableMinimum()).isEqualTo(ShardHealth.NO_HEALTH);
  }

  @Test
  void schedulesAChunkOnceAMarkedPieceOnAnOfflineHostVerifies() {
    fixture.stallRequests("readPiece", 3, 4);
    fixture.injectFault(2, Action.CORRUPT, 1);
    fixture.setOnline(false, 2, 3, 4);
    fixture.runJobs(Duration.ofSeconds(5));
    assertThat(getSchedulableMinimum()).isEqualTo(ShardHealth.NO_HEALTH);

    fixture.injectFault(2, Action.CLEAR, 1);
    fixture.runJobs(Duration.ofSeconds(10));
    assertThat(getSchedulableMinimum()).isOne();
  }

  @Test
  void verifiesAQuarantinedHostWhileOthersStall() {
    fixture.stallRequests("readPiece", 3, 4);
    for (int hostId = 2; hostId <= 4; hostId++) {
      fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setQuarantined(true).build());
    }
    fixture.runJobs(Duration.ofSeconds(2));
    assertThat(getSchedulableMinimum()).isEqualTo(2);
  }

  private int getSchedulableMinimum() {
    return fixture.shard.callLocked(health -> health.getSchedulableMinimum());
  }
}
