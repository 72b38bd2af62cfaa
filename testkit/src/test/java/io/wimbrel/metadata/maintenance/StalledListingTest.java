package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.context.InventorySlots;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More hosts stall their listings than a node has slots. */
class StalledListingTest {
  private static final int LAST_HONEST_HOST_ID = 8;

  @AutoClose private final MaintenanceFixture fixture;

  StalledListingTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 10);
    fixture.reconcileHosts();
    fixture.addHosts(100);
  }

  @Test
  void findsTheLossOfAnotherHostWithinSeconds() {
    stallListings();
    fixture.runJobs(Duration.ofSeconds(1));
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setBootId(2).build());

    fixture.runJobs(Duration.ofSeconds(5));

    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 10, 0);
  }

  @Test
  void scheduledCollectionWaitsForNoHostAndRepeatsARevokedAttempt() {
    fixture.deleteFile("file-1");
    stallListings(1);
    for (int step = 0; step < 2; step++) {
      fixture.timeNanos.addAndGet(Duration.ofHours(1).toNanos());
      fixture.inventory.collectIfDue();
    }
    fixture.awaitIdleTasks();
    fixture.runJobs(Duration.ofSeconds(3));
    assertThat(fixture.countStoredPieces()).isEqualTo(37);

    // Hosts that have used no slot time displace every holder, host 1 included.
    stallListings();
    fixture.addHosts(InventorySlots.SLOT_COUNT);
    fixture.runJobs(Duration.ofSeconds(5));
    fixture.stallRequests("listPieces");
    fixture.runJobs(Duration.ofSeconds(30));

    assertThat(fixture.countStoredPieces()).isEqualTo(36);
  }

  private void stallListings(Integer... additionalHostIds) {
    fixture.interceptor =
        (method, hostId, _) ->
            method.equals("listPieces")
                    && (hostId > LAST_HONEST_HOST_ID
                        || Arrays.asList(additionalHostIds).contains(hostId))
                ? fixture.createStalledResponse()
                : null;
  }
}
