package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.audit.AuditSampler;
import io.wimbrel.metadata.maintenance.audit.HostAudit;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that control their boot id, their listing and the timing of their answers. */
class UntrustedHostTest {
  @AutoClose private final MaintenanceFixture fixture;

  UntrustedHostTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 60);
    fixture.reconcileHosts();
  }

  @Test
  void auditsAHostThatChangesItsBootIdAndIgnoresListings() {
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.interceptor =
        (method, hostId, _) -> {
          if (!method.equals("listPieces") || hostId != 1) {
            return null;
          }
          changeBootId();
          return CompletableFuture.failedFuture(
              new HostException(HostException.Code.TIMEOUT, "injected"));
        };
    changeBootId();
    fixture.runJobs(Duration.ofMinutes(2));
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 60, 0);
  }

  private void changeBootId() {
    long bootId = fixture.getHost(1).getStatus().getBootId();
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setBootId(bootId + 1).build());
  }

  @Test
  void auditsAHostThatIsOnlineOnlyBriefly() {
    fixture.injectFault(1, Action.CORRUPT, 1);
    fixture.setOnline(false, 1);
    fixture.runJobs(Duration.ofSeconds(60));
    fixture.setOnline(true, 1);
    fixture.runJobs(Duration.ofSeconds(2));
    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
  }

  @Test
  void raisesAnAlertUntilManyReturnedHostsHavePassedAnAudit() {
    fixture.setOnline(false, 1, 2, 3);
    fixture.runJobs(Duration.ofSeconds(10));
    fixture.stallRequests("readPiece", 1, 2, 3);
    fixture.setOnline(true, 1, 2, 3);
    fixture.runJobs(Duration.ofSeconds(2));
    assertThat(fixture.listAlertNames()).containsExactly("hosts_unverified");
    fixture.stallRequests("readPiece");
    fixture.runJobs(Duration.ofSeconds(60));
    assertThat(fixture.listAlertNames()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void reportsReturnedHostsBeforeTheNextAuditStep(int observedOfflineSeconds) {
    assertHostsBecomeVerified();
    fixture.setOnline(false, 1, 2, 3);
    fixture.runJobs(Duration.ofSeconds(observedOfflineSeconds));
    assertThat(hasUnverifiedAlert()).isFalse();
    fixture.setOnline(true, 1, 2, 3);
    assertThat(hasUnverifiedAlert()).isTrue();
    assertHostsBecomeVerified();
  }

  @Test
  void reportsHostsThatRestartedWithoutGoingOffline() {
    assertHostsBecomeVerified();
    for (int hostId = 1; hostId <= 3; hostId++) {
      fixture.injectFault(hostId, Action.CORRUPT, 1);
      fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setBootId(7).build());
    }
    for (int step = 0; step < 6; step++) {
      assertThat(hasUnverifiedAlert()).isTrue();
      fixture.runJobs(Duration.ofSeconds(1));
    }
    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
  }

  @Test
  void verifiesNoHostAfterNodeStartUntilItLeadsShard() {
    fixture.restoreBackup(fixture.createBackup());
    assertThat(hasUnverifiedAlert()).isTrue();
    fixture.setLeading(false);
    fixture.runJobs(Duration.ofSeconds(60));
    fixture.setLeading(true);
    assertThat(hasUnverifiedAlert()).isTrue();
    assertHostsBecomeVerified();
  }

  @ParameterizedTest
  @ValueSource(strings = {"readPiece", "listPieces"})
  void reportsOneReturnedHostOnlyIfSafetyDependsOnIt(String stalledMethod) {
    assertHostsBecomeVerified();
    fixture.setOnline(false, 1);
    fixture.stallRequests(stalledMethod, 1);
    fixture.setOnline(true, 1);
    fixture.runJobs(Duration.ofSeconds(6));
    assertThat(hasUnverifiedAlert()).isFalse();

    fixture.setOnline(false, 2);
    assertThat(hasUnverifiedAlert()).isTrue();

    fixture.stallRequests(stalledMethod);
    fixture.runJobs(Duration.ofSeconds(30));
    assertThat(hasUnverifiedAlert()).isFalse();
  }

  @Test
  void distrustsAHostThatIgnoresReadsBeforeItIsSuspect() {
    assertHostsBecomeVerified();
    fixture.setOnline(false, 2);
    fixture.stallRequests("readPiece", 1);
    for (int step = 0; step < 120 && !hasUnverifiedAlert(); step++) {
      fixture.runJobs(Duration.ofSeconds(1));
    }
    assertThat(hasUnverifiedAlert()).isTrue();
    assertThat(fixture.getHost(1).getFailedAuditCount()).isZero();
  }

  @Test
  void auditsAReturnWithAWholeVisitAlthoughOtherNodesLeadMostChunks() {
    fixture.otherShardPieceCounts = Map.of(1, 1_000_000L);
    fixture.setOnline(false, 1);
    fixture.injectFault(1, Action.CORRUPT, 1);
    fixture.runJobs(HostAudit.ROUND_DURATION.plusSeconds(1));
    fixture.setOnline(true, 1);
    fixture.runJobs(Duration.ofSeconds(3));
    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
  }

  @Test
  void auditsAHostWhosePiecesAreAllInASmallShard() {
    fixture.otherShardPieceCounts = Map.of(5, 1_000_000L);
    fixture.injectFault(1, Action.CORRUPT, 1);

    fixture.runJobs(HostAudit.ROUND_DURATION.plusSeconds(2));

    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
  }

  @Test
  void drawsSamplesOnlyFromPiecesThatAreNotMarkedUnreadable() {
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.runPass(Mode.RECONCILE, 0);
    fixture.saveFiles(61, 62);

    var sampler = new AuditSampler(fixture.shard, 8, 9, 4);

    for (int visit = 0; visit < 10; visit++) {
      assertThat(sampler.drawSamples(fixture.getHost(1), 9)).hasSize(2);
    }
  }

  @Test
  void blamesNoHostThatThisNodeCannotProbe() {
    fixture.interceptor =
        (_, hostId, _) ->
            hostId == 1 ? CompletableFuture.failedFuture(SimulatedTasks.createTimeout()) : null;

    fixture.runJobs(Duration.ofSeconds(400), Duration.ofSeconds(5));

    assertThat(HostConditions.isSuspect(fixture.getHost(1))).isFalse();
    assertThat(fixture.inventory.listUnverifiedHostIds()).containsExactly(1);
  }

  @Test
  void distrustsARemovedHostThatIsRegisteredAgain() {
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setRemoved(true).build());
    fixture.runJobs(Duration.ofSeconds(6));
    fixture.stallRequests("readPiece", 1);

    fixture.updateHost(HostChange.newBuilder().setHostId(1).setRemoved(false).build());
    fixture.runJobs(Duration.ofSeconds(6));

    assertThat(fixture.inventory.listUnverifiedHostIds()).containsExactly(1);
  }

  private void assertHostsBecomeVerified() {
    fixture.runJobs(Duration.ofSeconds(6));
    assertThat(hasUnverifiedAlert()).isFalse();
  }

  private boolean hasUnverifiedAlert() {
    return fixture.auditor.findUnverifiedAlert(fixture.inventory).isPresent();
  }

  @Test
  void auditsHostsThatReturnWithCorruptPiecesAtOnce() {
    fixture.setOnline(false, 1, 2);
    fixture.injectFault(1, Action.CORRUPT, 1);
    fixture.injectFault(2, Action.CORRUPT, 1);
    fixture.runJobs(Duration.ofSeconds(5));
    fixture.setOnline(true, 1, 2);
    fixture.runJobs(Duration.ofSeconds(3));
    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
    assertThat(fixture.getHost(2).getFailedAuditCount()).isOne();
    assertThat(fixture.listAlertNames()).containsExactly("hosts_unverified");
  }

  @Test
  void raisesAnAlertWhileAHostIgnoresListings() {
    fixture.stallRequests("listPieces", 1);
    changeBootId();
    fixture.runJobs(Duration.ofSeconds(200));
    assertThat(fixture.listAlertNames()).containsExactly("reconciliation_overdue");
    fixture.stallRequests("listPieces");
    fixture.runJobs(Duration.ofSeconds(65));
    assertThat(fixture.listAlertNames()).isEmpty();
  }

  @Test
  void reportsUnverifiedHostsOnlyWhileItLeadsAShard() {
    fixture.stallRequests("readPiece", 1, 2, 3);
    fixture.runJobs(Duration.ofSeconds(400));

    fixture.setLeading(false);
    fixture.runJobs(Duration.ofSeconds(1));
    assertThat(fixture.listAlertNames()).doesNotContain("hosts_unverified");

    fixture.setLeading(true);
    assertThat(fixture.auditor.findUnverifiedAlert(fixture.inventory)).isPresent();
  }

  @Test
  void raisesAnAlertAndQuarantinesNothingWhenMostHostsAreUnanswered() {
    fixture.stallRequests("readPiece", 1, 2, 3);
    fixture.runJobs(Duration.ofSeconds(400));
    assertThat(fixture.listAlertNames())
        .containsExactlyInAnyOrder("audits_overdue", "hosts_unverified");
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 60);
    fixture.stallRequests("readPiece");
    fixture.runJobs(Duration.ofSeconds(30));
    assertThat(fixture.listAlertNames()).isEmpty();
  }

  @Test
  void countsAStallOnceAndReleasesTheHostAfterIt() {
    fixture.stallRequests("readPiece", 1);
    fixture.runJobs(Duration.ofSeconds(400));
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isTrue();
    assertThat(fixture.getHost(1).getFailedAuditCount()).isOne();
    fixture.stallRequests("readPiece");
    fixture.runJobs(Duration.ofSeconds(70));
    assertThat(fixture.getHost(1).getFailedAuditCount()).isZero();
    assertThat(fixture.listAlertNames()).isEmpty();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 60);
  }

  @Test
  void suspectsNoHostThatAnswersOnlyAtClientPriority() {
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("readPiece") && hostId == 1 && !arguments.contains(Priority.CLIENT)
                ? fixture.createStalledResponse()
                : null;
    for (int step = 0; step < 30; step++) {
      fixture.runJobs(Duration.ofSeconds(10));
      assertThat(fixture.getHost(1).getFailedAuditCount()).isZero();
    }
  }

  @Test
  void marksAPieceWhoseReadsAloneAreUnanswered() {
    var stalledKey = new AtomicReference<Object>();
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("readPiece")
                    && hostId == 1
                    && (stalledKey.compareAndSet(null, arguments.get(1))
                        || arguments.contains(stalledKey.get()))
                ? fixture.createStalledResponse()
                : null;
    fixture.runJobs(Duration.ofSeconds(300));
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 1, 59);
    assertThat(fixture.listAlertNames()).isEmpty();
  }

  @Test
  void forgivesOneFailedAuditAfterABoundedSample() {
    fixture.saveFiles(61, 150);
    var readCount = new AtomicInteger();
    fixture.interceptor =
        (method, hostId, _) -> {
          readCount.addAndGet(method.equals("readPiece") && hostId == 1 ? 1 : 0);
          return null;
        };
    fixture.updateHost(HostChange.newBuilder().setHostId(1).setFailedAuditCount(1).build());
    fixture.runJobs(Duration.ofSeconds(8));
    assertThat(readCount).hasValueBetween(9, 18);
    fixture.runJobs(Duration.ofSeconds(32));
    assertThat(readCount).hasValue(63);
    assertThat(fixture.getHost(1).getFailedAuditCount()).isZero();
  }

  @Test
  void keepsACorruptHostQuarantinedUntilItsPiecesVerify() {
    fixture.injectFault(1, Action.CORRUPT, 1);
    fixture.runJobs(Duration.ofMinutes(30), Duration.ofSeconds(27));
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isTrue();
    fixture.injectFault(1, Action.CLEAR, 1);
    fixture.runJobs(Duration.ofMinutes(8), Duration.ofSeconds(4));
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isFalse();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 60);
  }

  @Test
  void collectsOtherHostsWhileOneListsInventedGarbage() {
    fixture.deleteFile("file-1");
    List<InventoryEntry> invented =
        LongStream.range(1000, 2000).mapToObj(id -> new InventoryEntry(id, 0, 1, false)).toList();
    var budgetTaken = new CompletableFuture<Boolean>();
    fixture.interceptor =
        (method, hostId, arguments) -> {
          if (hostId != 8) {
            budgetTaken.join();
            return null;
          }
          if (method.equals("listPieces")) {
            return CompletableFuture.completedFuture(
                new InventoryClient.InventoryPage(
                    fixture.getHost(8).getStatus().getBootId(), invented, 0));
          }
          budgetTaken.complete(true);
          return CompletableFuture.completedFuture(arguments.get(2));
        };
    fixture.runPass(Mode.COLLECT, 100);
    assertThat(fixture.countStoredPieces()).isEqualTo(59 * 4);
  }
}
