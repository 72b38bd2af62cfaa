package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.transfer.host.HostClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Hosts keep their last space for uploads. A chunk with three pieces is safe. */
class DeferredRepairTest extends CoordinatorTestBase {
  DeferredRepairTest() {
    super(Map.of("min_upload_pieces", 3));
  }

  @Test
  void safeChunkWaitsForDeferringHostsOnlyUntilItIsAtRisk() {
    fixture.putFile("a", 1, 1, 2, 3);
    fixture.updateHosts(status -> status.setDefersRoutineRepair(true), 4, 5, 6);
    assertThat(beginRepair(3).getBlocked()).isTrue();
    assertThat(fixture.getRepairReadCount()).isZero();

    fixture.updateHosts(status -> status.setOnline(false), 3);

    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(2);
    assertThat(beginRepair(2).hasRecord()).isTrue();
  }

  @Test
  void safeChunkResumesWhenAHostStopsDeferring() {
    fixture.putFile("a", 1, 1, 2, 3);
    fixture.updateHosts(status -> status.setDefersRoutineRepair(true), 4, 5, 6);
    assertThat(beginRepair(3).getBlocked()).isTrue();

    fixture.updateHosts(status -> status.setDefersRoutineRepair(false), 4);

    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
  }

  @Test
  void probesOfDeferringHostsBlockOnlySafeChunks() {
    fixture.putFile("a", 1, 1, 2, 3);
    fixture.putFile("b", 1, 1, 2, 6);
    fixture.updateHosts(status -> status.setOnline(false), 6);
    var answer = new HostClient.ProbeResult(1, new HostSpace(93, 0, 7), false, true, List.of());
    var check = new CapacityCheck(5, _ -> CompletableFuture.completedFuture(answer));

    var response =
        coordinator.beginRepairs(
            createBegin(0, 3).addChunkIndexes(1).addGrantedHealths(3).build(),
            check.findRefusingHosts(coordinator.listHostsToCheck()).join());

    assertThat(response.getRepairs(0).getBlocked()).isTrue();
    assertThat(response.getRepairs(1).hasRecord()).isTrue();
  }
}
