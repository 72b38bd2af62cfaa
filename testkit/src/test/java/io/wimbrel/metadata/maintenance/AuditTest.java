package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.audit.HostAudit;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
    fixture.saveFiles(1, 59);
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
    fixture.runJobs(Duration.ofMinutes(20), Duration.ofSeconds(10));
    assertThat(listSuspects())
        .singleElement()
        .matches(host -> host.getStatus().getHostId() == 1 && host.getStatus().getQuarantined());
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 60, 0);
    // The quarantine expires after samples have marked every corrupt piece.
    fixture.runJobs(Duration.ofHours(3), Duration.ofSeconds(27));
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
  void releasesAHostOnlyWhenEveryLeaderHasClearedIt() {
    fixture.clearedByOtherLeader = Set.of();
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setFailedAuditCount(1).build());
    fixture.runJobs(Duration.ofMinutes(2));
    assertThat(listSuspects()).hasSize(1);
    fixture.clearedByOtherLeader = Set.of(1);
    fixture.runJobs(Duration.ofSeconds(3));
    assertThat(listSuspects()).isEmpty();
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
                  chunkIndexes),
              HostDeadline.startTimer(Duration.ofSeconds(30)));
    }
    assertThat(fixture.getHistogram()).containsExactly(0, 30, 30, 0, 0);
    fixture.injectFault(2, Action.CLEAR, 1);
    fixture.injectFault(3, Action.CLEAR, 1);
    fixture.runJobs(Duration.ofSeconds(1));
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 60, 0);
  }

  /**
   * Runs until a host fails, for up to 12 rounds, which miss 11 pieces in 60 with probability below
   * 1e-9.
   */
  private void runAudits() {
    for (int step = 0;
        step < 12 * HostAudit.ROUND_DURATION.toSeconds() && listSuspects().isEmpty();
        step++) {
      fixture.runJobs(Duration.ofSeconds(1));
    }
    fixture.reconcileHosts();
  }

  private List<HostRecord> listSuspects() {
    return fixture.getSnapshot().getHosts().stream().filter(HostConditions::isSuspect).toList();
  }

  private void assertHealthEqualsValidPieces() {
    long badCount = 240 - fixture.countValidPieces();
    assertThat(badCount).as("pieces that the seeded fault selects").isEqualTo(11);
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, badCount, 60 - badCount);
  }
}
