package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.ThreadId;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import io.wimbrel.protocol.v1.SuspendVoterRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.assertj.core.util.introspection.FieldSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class RaftRuntimeTest extends GroupTestBase {
  @Test
  void singleNodeKeepsWritesAcrossRestartAndGrowsToThree() {
    group.configureNodes(0);
    group.startNodes(0);
    group.writeValue("first");
    group.stopNodes(0);
    group.startNodes(0);
    group.writeValue("second");
    group.stopNodes(0);
    group.configureNodes(0, 1, 2);
    group.startNodes(0, 1, 2);
    assertThat(group.awaitConvergence()).containsExactly("first", "second");
  }

  @Test
  void isolatedLeaderServesNothingAndLeadsAgainAfterReconnecting() {
    startGroup();
    ReplicatedLog<Long> oldLeader = group.getMember(0).log();
    assertUnavailable(group.getMember(1).log().awaitReadIndex());
    group.isolateNode(0);
    CompletableFuture<Void> read = oldLeader.awaitReadIndex();
    assertUnavailable(oldLeader.proposeCommand("unacknowledged".getBytes(UTF_8)));
    assertUnavailable(read);
    group.writeValue("second");
    group.reconnectNode(0);
    waitUntilAsserted(() -> Rpcs.await(oldLeader.awaitReadIndex()));
    assertThat(group.getMember(0).state().listValues()).containsOnly("first", "marker", "second");
  }

  @Test
  void emptyReplicaInstallsSnapshotUnderNewIdAndSurvivesRestart() throws IOException {
    startGroup();
    String oldId = group.getMember(2).getStatus().getReplicaId();
    eraseNodes(2);
    truncateLogs();
    group.startNodes(2);
    assertThat(group.awaitConvergence()).containsExactly("first", "large");
    assertThat(group.getMember(2).state().loadedSnapshotCount).hasPositiveValue();
    assertThat(group.getMember(2).getStatus().getReplicaId()).isNotEqualTo(oldId);
    Path received = ReplicaPaths.resolvePaths(group.getDataDirectory(2), 0).snapshots();
    String[] receivedNames = received.toFile().list((_, name) -> name.startsWith("snapshot_"));
    writeLargeValue();
    waitUntilAsserted(
        () -> assertThat(received.toFile().list()).isNotEmpty().doesNotContain(receivedNames));
    group.stopNodes(0, 1, 2);
    group.startNodes(0, 1, 2);
    assertThat(group.awaitConvergence()).containsExactly("first", "large");
  }

  @Test
  void oldDiskAndLaggingReplicaNeverFormMajority() throws IOException {
    startGroup();
    Path oldDisk = copyDisk(1);
    group.isolateNode(2);
    group.writeValue("only on nodes 0 and 1");
    restoreDisk(1, oldDisk);
    group.stopNodes(0);
    group.reconnectNode(2);

    // Node 0 is down, so node 1 must wait.
    group.startNodes(1);
    group.awaitAlert(1, "metadata_replica_waiting");
    assertThat(group.getMember(1).getStatus().getPhase()).isEqualTo(Phase.WAITING);
    assertThat(group.listLeaders()).isEmpty();

    assertFencesPreventElection(0, 1);

    group.reconnectNode(0);
    assertThat(group.awaitConvergence()).containsExactly("first", "only on nodes 0 and 1");
  }

  @Test
  void applyErrorStopsReplicaUntilRestart() {
    startGroup();
    group.getMember(0).state().applyFails = true;
    assertUnavailable(group.getMember(0).log().proposeCommand("second".getBytes(UTF_8)));
    assertUnavailable(group.getMember(0).log().awaitReadIndex());
    group.writeValue("second");
    group.awaitAlert(0, "metadata_replica_failed");
    assertThat(group.getMember(0).getStatus().getPhase()).isEqualTo(Phase.FAILED);
    group.stopNodes(0);
    group.startNodes(0);
    assertThat(group.awaitConvergence()).containsExactly("first", "second");
  }

  @Test
  void replicaResumesAfterSnapshotErrorEnds() {
    startGroup();
    group.getMember(1).state().snapshotError = new IOException("injected full disk");
    writeLargeValue();
    group.awaitAlert(1, "metadata_replica_failed");
    group.getMember(1).state().snapshotError = null;
    assertThat(group.awaitConvergence()).containsExactly("first", "large");
    waitUntilAsserted(() -> assertThat(group.getMember(1).alerts().listAlerts()).isEmpty());
  }

  @Test
  void emptyReplicaReceivesSnapshotOfIntactVoterInsteadOfCorruptLeader() throws IOException {
    startGroup();
    eraseNodes(2);
    // The library adds a voter without waiting for it if it lacks fewer than 1,000 entries.
    waitUntilAsserted(() -> {
      RaftNode<?> leader = group.getMember(0).runtime().getReplica(0).getActiveNode();
      IntStream.range(0, 200).forEach(_ -> leader.appendEmptyEntry());
      assertThat(group.writeValue("marker")).isGreaterThan(1_100);
    });
    truncateLogs();
    group.getMember(0).state().snapshotCorrupt = true;
    try (var snapshot = group.getMember(0).runtime().getReplica(0).getActiveNode().openSnapshot()) {
      Path file = Path.of(snapshot.getPath(), "state/MANIFEST");
      Files.writeString(file, Files.readString(file).replace("first", "wrong"));
    }
    group.getMember(1).state().verificationDelay = Duration.ofSeconds(4);
    group.startNodes(2);
    waitUntilAsserted(() -> assertThat(group.getMember(2).state().listValues()).contains("large"));
    assertThat(group.getMember(2).state().listValues()).contains("first");
  }

  @Test
  void corruptSnapshotFailsItsExportAndStopsOnlyAReplicaThatIsNotNeeded() {
    startGroup();
    group.getMember(0).state().snapshotCorrupt = true;
    NodeContext context = group.getMember(0).context();
    var stub =
        RaftServiceGrpc.newBlockingStub(
            context.transport().getChannel(context.listenAddress(), Role.METADATA));
    waitUntilAsserted(() ->
        assertThatThrownBy(() ->
                stub.exportSnapshot(ExportSnapshotRequest.getDefaultInstance())
                    .forEachRemaining(_ -> {}))
            .hasMessageContaining("injected corruption"));
    group.configureNodes(1, 2);
    group.awaitVoters();
    waitUntilAsserted(
        () -> assertThat(group.getMember(0).getStatus().getPhase()).isEqualTo(Phase.FAILED));
    group.stopNodes(0);

    group.getMember(1).state().corruptionFound = true;
    group.awaitAlert(1, "metadata_replica_failed");
    waitUntilAsserted(() -> assertThat(group.listLeaders()).containsExactly(2));
    group.writeValue("second");
  }

  @Test
  void verificationDoesNotOutliveItsNode() {
    startGroup();
    RaftNode<?> node = group.getMember(1).runtime().getReplica(0).getActiveNode();
    Rpcs.await(node.saveSnapshot());
    group.getMember(1).state().verificationDelay = Duration.ofSeconds(2);
    var verification = node.getVerifier().startVerification();

    group.stopNodes(1);

    assertThat(verification).isDone();
  }

  @Test
  void uncheckedSnapshotErrorRequiresNewStateMachine() {
    startGroup();
    group.getMember(1).state().snapshotError = new IllegalStateException("injected damage");
    writeLargeValue();
    group.awaitAlert(1, "metadata_replica_failed");

    group.getMember(1).state().snapshotError = null;
    waitUntilAsserted(() -> assertThat(group.getMember(1).runtime().isReopeningDue(0)).isTrue());
    assertThat(group.getMember(1).getStatus().getPhase()).isEqualTo(Phase.FAILED);
  }

  @Test
  void movedReplicaStopsAndRetiresOnceItsRecordIsWritable() throws IOException {
    startGroup();
    Path recordFile = ReplicaPaths.resolvePaths(group.getDataDirectory(2), 0).record();
    Files.delete(recordFile);
    Files.createDirectory(recordFile);
    group.configureNodes(0, 1, 3);
    group.startNodes(3);
    group.placeGroup(0, 1, 3);
    group.awaitAlert(2, "metadata_replica_failed");

    Files.delete(recordFile);
    waitUntilAsserted(() -> {
      assertThat(group.getMember(2).runtime().isRetired(0)).isTrue();
      assertThat(group.getMember(2).alerts().listAlerts()).isEmpty();
    });
  }

  @Test
  void groupMovesToAnotherNodeUnderLoad() {
    startGroup();
    var finished = new AtomicBoolean();
    var writer =
        CompletableFuture.supplyAsync(() -> {
          List<String> acknowledged = new ArrayList<>(List.of("first"));
          while (!finished.get()) {
            String value = "value-" + acknowledged.size();
            group.writeValue(value);
            acknowledged.add(value);
          }
          return acknowledged;
        });
    group.configureNodes(3, 1, 2, 0);
    group.startNodes(3);
    for (int index : List.of(0, 1, 2)) {
      group.stopNodes(index);
      group.startNodes(index);
      waitUntilAsserted(() ->
          assertThat(group.getMember(index).getStatus().getPhase())
              .isIn(Phase.ACTIVE, Phase.RETIRED));
    }
    waitUntilAsserted(
        () -> assertThat(group.getMember(0).getStatus().getPhase()).isEqualTo(Phase.RETIRED));
    finished.set(true);
    List<String> expected = writer.join();
    NodeContext retiredContext = group.getMember(0).context();
    group.stopNodes(0);
    group.configureNodes(3, 1, 2);
    assertThat(group.awaitConvergence()).isEqualTo(expected);
    try (var restarted = new RaftRuntime(retiredContext, new AlertRegistry())) {
      assertThat(restarted.hostsGroup(0)).isFalse();
      assertThat(RaftRuntime.getStateDirectory(group.getDataDirectory(0), "test")).doesNotExist();
    }
  }

  @Test
  void snapshotWithTruncatedManifestStopsReplica() throws IOException {
    startGroup();
    Rpcs.await(group.getMember(2).runtime().getReplica(0).getActiveNode().saveSnapshot());
    group.stopNodes(2);
    DurableFiles.deleteTree(RaftRuntime.getStateDirectory(group.getDataDirectory(2), "test"));
    try (Stream<Path> files =
        Files.walk(ReplicaPaths.resolvePaths(group.getDataDirectory(2), 0).snapshots())) {
      Path manifest =
          files
              .filter(file -> file.getFileName().toString().startsWith("MANIFEST"))
              .findFirst()
              .orElseThrow();
      Files.write(
          manifest, Arrays.copyOf(Files.readAllBytes(manifest), (int) Files.size(manifest) - 10));
    }

    group.startNodes(2);
    group.awaitAlert(2, "metadata_replica_failed");
  }

  @Test
  void replacesStoppedVoterWithAnotherNode() {
    startGroup();
    group.stopNodes(2);
    group.startNodes(3);
    group.placeGroup(0, 1, 3);
    assertThat(group.awaitConvergence()).containsExactly("first");

    // The replaced node still takes itself for a voter. An isolated voter is not removed at once.
    group.isolateNode(1);
    group.disconnectPair(1, 2);
    group.configureNodes(0, 2, 3);
    group.startNodes(2);
    group.placeGroup(0, 2, 3);
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  @Test
  void diskFromBeforeMoveAndLaggingNewVoterNeverFormMajority() throws IOException {
    startGroup();
    Path oldDisk = copyDisk(1);
    // Node 2 never learns that it was removed.
    group.stopNodes(2);
    group.startNodes(3);
    group.placeGroup(0, 1, 3);
    group.awaitConvergence();
    group.isolateNode(3);
    group.writeValue("only on nodes 0 and 1");
    restoreDisk(1, oldDisk);
    group.stopNodes(0);
    group.reconnectNode(3);

    // Nodes 1 and 2 are a majority of the old voters, and nodes 1 and 3 of the new ones.
    group.configureNodes(0, 1, 2);
    group.startNodes(1, 2);
    group.awaitAlert(1, "metadata_replica_waiting");
    assertThat(group.listLeaders()).isEmpty();
    assertFencesPreventElection(0, 1);

    group.placeGroup(0, 1, 3);
    group.reconnectNode(0);
    assertThat(group.awaitConvergence()).containsExactly("first", "only on nodes 0 and 1");
  }

  @Test
  void oldDiskAmongFiveStartsWithoutDeadVoterAndLosesNothing() throws IOException {
    startGroup();
    Path oldDisk = copyDisk(1);
    growGroupToFive();
    group.isolateNode(3);
    group.isolateNode(4);
    group.writeValue("only on nodes 0 to 2");
    restoreDisk(1, oldDisk);
    group.stopNodes(0);
    group.isolateNode(2);
    group.reconnectNode(3);
    group.reconnectNode(4);
    group.candidateNodes.clear();
    group.startNodes(1);
    assertActiveWithoutElection(1);

    group.stopNodes(1, 2, 3, 4);
    group.reconnectNode(2);
    group.startNodes(1, 2, 3, 4);
    group.placeGroup(0, 1, 2, 3, 4);
    group.writeValue("without node 0");
    group.startNodes(0);
    assertThat(group.awaitConvergence())
        .containsExactly("first", "only on nodes 0 to 2", "without node 0");
  }

  @Test
  void leaderThatMissesStartupCheckLeadsOnlyInLaterTerm() {
    startGroup();
    growGroupToFive();
    group.stopNodes(1);
    long suspendedTerm = group.getMember(0).getStatus().getTerm();
    group.disconnectPair(0, 1);
    group.startNodes(1);
    group.awaitAlert(1, "metadata_replica_waiting");
    assertThat(group.getMember(0).getStatus().getTerm()).isEqualTo(suspendedTerm);
    assertThat(group.listLeaders()).containsExactly(0);

    // The requests of a check that began while the followers had lost contact with the leader.
    NodeContext context = group.getMember(1).context();
    var request =
        SuspendVoterRequest.newBuilder().setVoterId(group.getMember(0).getStatus().getReplicaId());
    GroupSurvey.queryNodes(context.transport(), context.config().metadataNodes(), 0)
        .callOpenReplicas(
            context.transport(),
            RaftServiceGrpc.getSuspendVoterMethod(),
            id -> request.setReplicaId(id).build());
    group.disconnectPair();
    group.placeGroup(0, 1, 2, 3, 4);
    waitUntilAsserted(() -> {
      assertThat(group.getMember(0).getStatus().getTerm()).isGreaterThan(suspendedTerm);
      assertThat(group.listLeaders()).containsExactly(0);
    });
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  @Test
  void startupCheckSuspendsUnreachableFollowerOnEveryOtherVoter() {
    startGroup();
    growGroupToFive();
    group.stopNodes(1);
    ReplicaStatus unreachable = group.getMember(4).getStatus();
    long term = unreachable.getTerm();
    IntPredicate allowsRequest =
        index ->
            group
                .getMember(index)
                .runtime()
                .getReplica(0)
                .getSuspendedVoters()
                .allowsRequest(unreachable.getReplicaId(), term);
    group.disconnectPair(1, 4);
    group.startNodes(1);

    waitUntilAsserted(
        () -> assertThat(group.getMember(1).getStatus().getPhase()).isEqualTo(Phase.ACTIVE));
    assertThat(IntStream.range(0, 4).filter(allowsRequest)).isEmpty();
  }

  @Test
  void followerCatchesUpAfterItsReplicatorLostASnapshotTransfer() {
    startGroup();
    truncateLogs();
    group.awaitVoters();
    waitUntilAsserted(() -> {
      ThreadId replicatorId =
          FieldSupport.EXTRACTION
              .fieldValue(
                  "node.node.replicatorGroup",
                  ReplicatorGroup.class,
                  group.getMember(0).runtime().getReplica(0))
              .getReplicator(PeerId.parsePeer(group.getMember(2).getStatus().getReplicaId()));
      assertThat(replicatorId).isNotNull();
      Object replicator = replicatorId.lock();
      assertThat(replicator).isNotNull();
      // A rejected probe leaves this state in a replicator that has begun a snapshot transfer.
      try {
        FieldUtils.writeField(replicator, "version", -1, true);
        ((Collection<?>) FieldUtils.readField(replicator, "inflights", true)).clear();
        FieldUtils.writeField(replicator, "nextIndex", 2L, true);
        FieldUtils.writeField(replicator, "state", Replicator.State.Snapshot, true);
      } finally {
        replicatorId.unlock();
      }
    });

    group.writeValue("later");
    assertThat(group.awaitConvergence()).containsExactly("first", "large", "later");
  }

  @Test
  void oneDamagedLogCatchesUp() throws IOException {
    startGroup();
    group.isolateNode(2);
    group.writeValue("only on nodes 0 and 1");
    group.stopNodes(0, 1, 2);
    group.reconnectNode(2);
    LogDamage.damageRecord(
        ReplicaPaths.resolvePaths(group.getDataDirectory(1), 0).log(), "only on nodes");

    group.startNodes(1, 2);
    waitUntilAsserted(() -> assertThat(group.getMember(1).getStatus().getLogDamaged()).isTrue());
    assertFencesPreventElection(0, 1);
    group.reconnectNode(0);
    assertThat(group.awaitConvergence()).containsExactly("first", "only on nodes 0 and 1");
    assertThat(group.getMember(1).getStatus().getLogDamaged()).isFalse();
  }

  @Test
  void peerThatCannotStoreTheFenceDoesNotBlockRestarts() throws IOException {
    startGroup();
    Path recordFile = ReplicaPaths.resolvePaths(group.getDataDirectory(2), 0).record();
    Files.delete(recordFile);
    Files.createDirectory(recordFile);

    group.stopNodes(0, 1);
    group.startNodes(0, 1);
    assertThat(group.awaitConvergence()).containsExactly("first");
  }

  /** Starts the node at currentIndex so that it answers the startup check but no Raft message. */
  private void assertFencesPreventElection(int currentIndex, int rolledBackIndex) {
    group.candidateNodes.clear();
    group.isolateNode(currentIndex);
    group.startNodes(currentIndex);
    assertActiveWithoutElection(rolledBackIndex);
  }

  private void assertActiveWithoutElection(int rolledBackIndex) {
    waitUntilAsserted(() ->
        assertThat(group.getMember(rolledBackIndex).getStatus().getPhase())
            .isEqualTo(Phase.ACTIVE));
    Awaitility.await()
        .during(TestGroup.SETTINGS.electionTimeout().multipliedBy(5))
        .until(() -> group.listLeaders().isEmpty());
    assertThat(group.candidateNodes).doesNotContain(rolledBackIndex);
  }
}
