package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.GroupRebuild;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import io.wimbrel.raft.GroupRecovery.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRecoveryTest extends GroupTestBase {
  @Test
  void twoEmptyReplicasWaitForRecovery() throws IOException {
    startGroup();
    assertThat(recoverGroup(2).outcome()).isEqualTo(Outcome.HAS_LEADER);
    eraseNodes(0, 1);
    group.stopNodes(2);
    group.startNodes(0, 1);
    group.awaitAlert(0, "metadata_replica_waiting");
    assertThat(group.getMember(0).getStatus().getPhase()).isEqualTo(Phase.EMPTY);
    group.startNodes(2);
    waitUntilAsserted(() ->
        assertThat(List.of(0, 1, 2))
            .allMatch(index -> group.getMember(index).getStatus().getPhase() == Phase.WAITING));
    GroupRecovery.Result result = recoverGroup(2);
    assertThat(result.outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(result.lostVoterIds()).hasSize(2);
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  @Test
  void replicasThatReturnAfterRecoveryDiscardDivergentEntries() {
    startGroup();
    group.isolateNode(2);
    long lostIndex = group.writeValue("lost with the majority");
    group.stopNodes(0, 1);
    group.reconnectNode(2);
    waitUntilAsserted(() -> assertThat(group.getMember(2).getStatus().getLeaderId()).isEmpty());
    assertThat(recoverGroup(2).outcome()).isEqualTo(Outcome.DATA_LOSS_NOT_ACCEPTED);
    assertThat(recoverGroup(2, true).outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(group.writeValue("second")).isGreaterThan(lostIndex);
    group.startNodes(0, 1);
    assertThat(group.awaitConvergence()).containsExactly("first", "second");
  }

  @Test
  void recoveryKeepsWritesOfFailedReplicas() {
    startGroup();
    group.isolateNode(2);
    group.writeValue("only on nodes 0 and 1");
    group.getMember(0).state().snapshotError = new IllegalStateException("injected full disk");
    group.getMember(1).state().snapshotError = new IllegalStateException("injected full disk");
    for (int index : List.of(1, 0)) {
      assertUnavailable(
          group.getMember(index).runtime().getReplica(0).getActiveNode().saveSnapshot());
      group.awaitAlert(index, "metadata_replica_failed");
    }
    waitUntilAsserted(() -> assertThat(group.getMember(2).getStatus().getLeaderId()).isEmpty());

    GroupRecovery.Result result = recoverGroup(2);
    assertThat(result.outcome()).isEqualTo(Outcome.DATA_LOSS_NOT_ACCEPTED);
    assertThat(result.unreadableNodes()).hasSize(2);

    group.stopNodes(0, 1);
    group.reconnectNode(2);
    group.startNodes(0, 1);
    assertThat(group.awaitConvergence()).containsExactly("first", "only on nodes 0 and 1");
  }

  @Test
  void recoveryFencesRunningReplicasBeforeItChoosesTheSurvivor() {
    startGroup();
    List<Integer> nodeIndexes = List.of(0, 1, 2);
    nodeIndexes.forEach(group::isolateNode);
    waitUntilAsserted(() ->
        assertThat(nodeIndexes)
            .allMatch(index -> group.getMember(index).getStatus().getLeaderId().isEmpty()));
    // The partition ends after the last survey, just before the survivor receives the request.
    var elected = new AtomicBoolean();
    group.runBeforeRebuild(() -> {
      group.reconnectNode(1);
      group.reconnectNode(2);
      long deadlineNanos = System.nanoTime() + TestGroup.SETTINGS.electionTimeout().toNanos() * 2;
      while (!elected.get() && System.nanoTime() < deadlineNanos) {
        elected.set(!group.listLeaders().isEmpty());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      }
      group.reconnectNode(0);
    });

    assertThat(recoverGroup(0).outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(elected).isFalse();
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  @Test
  void seededNodeCreatesGroupFromItsSnapshot() throws IOException {
    writeSeed(3);
    // An earlier restore ran while the clock was a day ahead.
    long earlierMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    RaftRuntime.writeSeedIndexFloor(group.getDataDirectory(3), 0, earlierMs * 1000);
    // The group is not placed on the seeded node.
    group.configureNodes(0, 1, 2, 3);
    group.startNodes(0, 1, 2, 3);
    group.configureNodes(0, 1, 2);
    assertThat(group.awaitConvergence()).containsExactly("restored");
    assertThat(group.writeValue("second")).isGreaterThan(earlierMs * 1000);
    assertThat(group.getMember(0).getStatus().getTerm()).isGreaterThan(earlierMs);
  }

  @Test
  void emptyReplicasWaitForSeededReplicaThatIsStillRebuilding() throws IOException {
    writeSeed(3);
    group.configureNodes(0, 1, 2, 3);
    group.startNodes(3);
    var rebuildAllowed = new CompletableFuture<Void>();
    group.getMember(3).state().restoreAction = rebuildAllowed::join;
    try {
      group.startNodes(0, 1, 2);
      waitUntilAsserted(() ->
          assertThat(List.of(0, 1, 2))
              .allMatch(index -> ReplicaStatuses.isLogOpen(group.getMember(index).getStatus())));
      Awaitility.await()
          .during(TestGroup.SETTINGS.electionTimeout().multipliedBy(5))
          .until(() -> group.getMember(0).getStatus().getPhase() == Phase.WAITING);
    } finally {
      rebuildAllowed.complete(null);
    }
    group.configureNodes(0, 1, 2);
    assertThat(group.awaitConvergence()).containsExactly("restored");
  }

  @Test
  void corruptSeedReachesOtherReplicasBecauseItIsTheOnlyCopy() throws IOException {
    writeSeed(0);
    group.startNodes(0);
    group.getMember(0).state().snapshotCorrupt = true;
    group.startNodes(1, 2);

    group.configureNodes(1, 2);
    assertThat(group.awaitConvergence()).containsExactly("restored");
  }

  @Test
  void recoveryFindsCorruptionThatNoReadHasReached() {
    startGroup();
    group.awaitConvergence();
    group.isolateNode(1);
    waitUntilAsserted(() ->
        assertThat(group.getMember(2).getStatus().getLastPosition())
            .isEqualTo(group.getMember(0).getStatus().getLastPosition()));
    group.stopNodes(0, 1, 2);
    group.reconnectNode(1);
    startCorruptAndIntactSurvivor();

    new GroupRecovery(group.getMember(2).context(), Duration.ZERO, true, 0).recoverGroup(0, true);
    assertThat(group.getMember(1).getStatus().getStateCorrupt()).isTrue();
    GroupRecovery.Result result = recoverGroup(2, true);

    assertThat(result.outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(result.replicaId()).isEqualTo(group.getMember(2).getStatus().getReplicaId());
  }

  @Test
  void corruptSurvivorDoesNotOverwriteIntactOneThatIsBehind() {
    startGroup();
    group.isolateNode(2);
    group.writeValue("second");
    group.stopNodes(0, 1, 2);
    group.reconnectNode(2);
    startCorruptAndIntactSurvivor();
    assertThat(recoverGroup(2, true).outcome()).isEqualTo(Outcome.SURVIVOR_CORRUPT);

    group.stopNodes(1);
    assertThat(recoverGroup(2, true).outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(group.getMember(2).state().listValues()).contains("first").doesNotContain("second");
  }

  @Test
  void unreadableLogIsNotTakenForEmpty() throws IOException {
    startGroup();
    group.stopNodes(0, 1, 2);
    Path dataDirectory = group.getDataDirectory(1);
    // A crash loses the applied state, and the next start moves the WAL into a table.
    DurableFiles.deleteTree(RaftRuntime.getStateDirectory(dataDirectory, "test"));
    startSurvivors();
    LogDamage.damageFile(ReplicaPaths.resolvePaths(dataDirectory, 0).log(), ".sst", "first");
    assertThatThrownBy(() -> recoverGroup(2, true)).hasMessageContaining("cannot verify");

    group.stopNodes(2);
    assertThatThrownBy(() -> recoverGroup(1, true)).hasMessageContaining("failed on");

    group.stopNodes(1);
    group.startNodes(2);
    waitUntilAsserted(() -> assertThat(recoverGroup(2, true).outcome()).isEqualTo(Outcome.REBUILT));
    assertThat(group.getMember(2).state().listValues()).contains("first");
  }

  @Test
  void damagedLogsOfMajorityWaitForRecovery() throws IOException {
    startGroup();
    group.isolateNode(2);
    group.writeValue("only on nodes 0 and 1");
    group.stopNodes(0, 1, 2);
    group.reconnectNode(2);
    for (int index : List.of(0, 1)) {
      Path dataDirectory = group.getDataDirectory(index);
      LogDamage.damageRecord(ReplicaPaths.resolvePaths(dataDirectory, 0).log(), "only on nodes");
      // A crash loses the applied state.
      DurableFiles.deleteTree(RaftRuntime.getStateDirectory(dataDirectory, "test"));
    }

    group.startNodes(0, 1, 2);
    waitUntilAsserted(() ->
        assertThat(group.getMember(2).alerts().listAlerts())
            .anyMatch(alert -> alert.getMessage().contains("damaged logs")));
    assertThat(group.listLeaders()).isEmpty();

    assertThat(recoverGroup(2).outcome()).isEqualTo(Outcome.REBUILT);
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRebuildOfSoleSurvivorYieldsToLaterRecovery(boolean laterSurvivorRestarts) {
    startGroup();
    ReplicaFile file = group.getMember(2).runtime().getReplica(0).getFile();
    group.stopNodes(0, 1, 2);
    storeSoleRebuild(file);

    group.startNodes(2);
    group.awaitAlert(2, "metadata_replica_waiting");
    assertThat(group.listLeaders()).isEmpty();
    group.stopNodes(2);

    // The later recovery also has a sole voter.
    group.startNodes(0);
    waitUntilAsserted(() -> assertThat(recoverGroup(0, true).outcome()).isEqualTo(Outcome.REBUILT));
    group.writeValue("second");
    if (laterSurvivorRestarts) {
      group.stopNodes(0);
      group.startNodes(0);
    }
    group.startNodes(2);
    waitUntilAsserted(() -> assertThat(group.getMember(2).runtime().isRetired(0)).isTrue());
    group.stopNodes(2);
    group.startNodes(1, 2);
    assertThat(group.awaitConvergence()).containsExactly("first", "second");
  }

  @Test
  void rebuiltReplicaDoesNotOverwriteVotersThatWentOnWithoutIt() {
    startGroup();
    ReplicaFile file = group.getMember(2).runtime().getReplica(0).getFile();
    group.stopNodes(2);
    storeSoleRebuild(file);
    group.writeValue("second");

    group.startNodes(2);
    waitUntilAsserted(() ->
        assertThat(group.getMember(2).alerts().listAlerts())
            .anyMatch(alert -> alert.getMessage().contains("went on without that recovery")));
    group.writeValue("third");
    waitUntilAsserted(
        () -> assertThat(group.getMember(0).state().listValues()).contains("second", "third"));
  }

  @Test
  void rebuiltReplicaOutsidePlacementOutlivesVotersThatWentOnWithoutIt() {
    startGroup();
    ReplicaFile file = group.getMember(2).runtime().getReplica(0).getFile();
    group.stopNodes(2);
    storeSoleRebuild(file);
    String otherVoterId = file.getRecord().getReplicaId().replaceFirst("\\d+$", "1");
    file.updateRecord(record ->
        record.setPendingRebuild(record.getPendingRebuild().toBuilder().addVoterIds(otherVoterId)));
    group.placeGroup(0, 1);
    group.awaitVoters();

    group.startNodes(2);
    waitUntilAsserted(() ->
        assertThat(group.getMember(2).alerts().listAlerts())
            .anyMatch(alert -> alert.getMessage().contains("went on without that recovery")));
    group.placeGroup(0, 1);
    Awaitility.await()
        .during(TestGroup.SETTINGS.electionTimeout().multipliedBy(4))
        .until(() -> !group.getMember(2).runtime().isRetired(0));
  }

  private void startCorruptAndIntactSurvivor() {
    startSurvivors();
    group.getMember(1).state().snapshotCorrupt = true;
  }

  private void startSurvivors() {
    group.startNodes(1, 2);
    waitUntilAsserted(() ->
        assertThat(List.of(1, 2))
            .allMatch(index -> ReplicaStatuses.isLogOpen(group.getMember(index).getStatus())));
  }

  private void writeSeed(int nodeIndex) throws IOException {
    Path seed = RaftRuntime.getSeedDirectory(group.getDataDirectory(nodeIndex), 0);
    Files.createDirectories(seed.getParent());
    try (var source = new ListStateMachine(directory.resolve("source"))) {
      source.applyEntries(List.of(new ReplicatedStateMachine.Entry(7, UTF_8.encode("restored"))));
      source.saveSnapshot(seed);
    }
  }

  private static void storeSoleRebuild(ReplicaFile file) {
    long earlierMs = System.currentTimeMillis() - 60_000;
    file.updateRecord(record ->
        record.setPendingRebuild(
            GroupRebuild.newBuilder()
                .setPosition(GroupRebuilder.choosePosition(0, 0, earlierMs))
                .addVoterIds(record.getReplicaId())));
  }

  private GroupRecovery.Result recoverGroup(int nodeIndex) {
    return recoverGroup(nodeIndex, false);
  }

  private GroupRecovery.Result recoverGroup(int nodeIndex, boolean acceptDataLoss) {
    return new GroupRecovery(group.getMember(nodeIndex).context(), Duration.ZERO, acceptDataLoss, 0)
        .recoverGroup(0, false);
  }
}
