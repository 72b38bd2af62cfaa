package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTest {
  private MaintenanceFixture fixture;

  @BeforeEach
  void startFixture(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(59);
    assertThat(fixture.commitFile("several-frames", fixture.storeChunk(60, 400_000, 1, 2, 3, 4)))
        .isEmpty();
    fixture.reconcileHosts();
  }

  @AfterEach
  void closeFixture() {
    long repairReadCount = fixture.getRepairReadCount();
    fixture.close();
    assertThat(repairReadCount).isZero();
  }

  @Test
  void quarantinesACorruptHostWhoseInventoryIsCompleteAndKeepsItsValidPieces() {
    fixture.injectFault(1, Action.CORRUPT, 0.3);
    runAudits();
    var checks = new HostChecks(fixture.context, fixture.inventory);
    await().pollInterval(Duration.ofMillis(1)).until(() -> !checks.runStep(listSuspects()));
    assertThat(listSuspects())
        .singleElement()
        .matches(host -> host.getStatus().getHostId() == 1 && host.getStatus().getQuarantined());
    assertHealthEqualsValidPieces();
  }

  @Test
  void findsEveryDroppedPieceAfterOneFailedAudit() {
    fixture.injectFault(1, Action.DROP_PIECES, 0.3);
    runAudits();
    assertThat(listSuspects()).hasSize(1);
    assertHealthEqualsValidPieces();
  }

  @Test
  void reportsNoFailureForIntactHosts() {
    runAudits();
    assertThat(listSuspects()).isEmpty();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 60);
  }

  @Test
  void reconcilesAHostWhenItsBootIdChanges() {
    fixture.injectFault(1, Action.DROP_PIECES, 0.3);
    long bootId = fixture.getSnapshot().findHost(1).getStatus().getBootId();
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setBootId(bootId + 1).build());
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram())
        .as("after a listing with another boot id")
        .containsExactly(0, 0, 0, 0, 60);
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setBootId(bootId).build());
    fixture.reconcileHosts();
    assertHealthEqualsValidPieces();
  }

  @Test
  void makesPiecesLiveAgainOnlyWhenTheyVerify() {
    for (int hostId = 1; hostId <= 3; hostId++) {
      fixture.injectFault(hostId, Action.CORRUPT, 1);
      int[] chunkIndexes = IntStream.range(hostId == 3 ? 30 : 0, 100).toArray();
      fixture
          .context
          .checker()
          .verifyPieces(
              fixture.shard,
              PieceLocation.readHostPieces(
                  fixture.shard,
                  ReadPurpose.AUDIT,
                  fixture.getSnapshot().findHost(hostId),
                  chunkIndexes));
    }
    assertThat(fixture.getHistogram()).containsExactly(0, 30, 30, 0, 0);
    fixture.injectFault(2, Action.CLEAR, 1);
    fixture.injectFault(3, Action.CLEAR, 1);
    var rechecks = new PieceRechecks(fixture.context, fixture.shard, 0);
    IntStream.range(0, 30).forEach(rechecks::runStep);
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 60, 0);
  }

  /**
   * Runs until a host fails, for up to 12 rounds, which miss 11 pieces in 60 with probability below
   * 1e-9.
   */
  private void runAudits() {
    var auditor = new Auditor(fixture.context, List.of(fixture.inventory), 0);
    for (int step = 0; step < 24 && listSuspects().isEmpty(); step++) {
      auditor.runAudits(step * Auditor.ROUND_DURATION.toNanos());
      await().pollInSameThread().pollInterval(Duration.ofMillis(1)).until(auditor::finishVisits);
    }
    fixture.reconcileHosts();
  }

  private List<HostRecord> listSuspects() {
    return fixture.getSnapshot().getHosts().stream().filter(HostChecks::isSuspect).toList();
  }

  private void assertHealthEqualsValidPieces() {
    long badCount = 240 - fixture.countValidPieces();
    assertThat(badCount).as("pieces that the seeded fault selects").isEqualTo(11);
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, badCount, 60 - badCount);
  }
}
