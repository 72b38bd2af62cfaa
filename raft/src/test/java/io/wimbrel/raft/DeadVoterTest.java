package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of which a placed replica is down. */
class DeadVoterTest extends GroupTestBase {
  @Test
  void twoOfThreeRestartWithoutStoppedVoterAndLoseNothingToAnOldDisk() throws IOException {
    startGroup();
    Path oldDisk = copyDisk(1);
    group.stopNodes(0);
    group.configureNodes(1, 2);
    group.awaitVoters();
    group.writeValue("without node 0");

    group.configureNodes(0, 1, 2);
    restoreDisk(1, oldDisk);
    group.startNodes(1);
    group.writeValue("after the restart");

    group.isolateNode(0);
    group.startNodes(0);
    waitUntilAsserted(() ->
        assertThat(ReplicaListing.queryReplicas(group.getMember(1).context()).replicas())
            .filteredOn(row -> row.groupIndex() == 0)
            .extracting(ReplicaListing.Row::phase)
            .containsExactly("changing", "active", "active"));
    group.reconnectNode(0);
    assertThat(group.awaitConvergence())
        .containsExactly("first", "without node 0", "after the restart");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyDiskAmongTwoRemainingVotersCatchesUp(boolean removedVoterRuns) throws IOException {
    startGroup();
    group.stopNodes(2);
    group.configureNodes(0, 1);
    group.awaitVoters();
    group.writeValue("without node 2");
    truncateLogs();

    group.configureNodes(0, 1, 2);
    eraseNodes(1);
    if (removedVoterRuns) {
      group.startNodes(2);
    }
    group.startNodes(1);
    group.writeValue("after the loss");

    if (!removedVoterRuns) {
      group.startNodes(2);
    }
    assertThat(group.awaitConvergence())
        .containsExactly("first", "without node 2", "large", "after the loss");
  }

  @Test
  void emptyDiskAndOldDiskOfTwoRemainingVotersWait() throws IOException {
    startGroup();
    group.stopNodes(2);
    group.configureNodes(0, 1);
    group.awaitVoters();
    Path oldDisk = copyDisk(0);
    group.writeValue("on neither disk");

    restoreDisk(0, oldDisk);
    eraseNodes(1);
    group.configureNodes(0, 1, 2);
    group.startNodes(0, 1, 2);
    group.awaitAlert(0, "metadata_replica_waiting");
    group.awaitAlert(1, "metadata_replica_waiting");
    assertThat(group.listLeaders()).isEmpty();
  }

  @Test
  void fiveVotersThatLostTwoSurviveRestartWithOldDisk() throws IOException {
    group.setReplacementDelay(Duration.ofSeconds(1));
    startGroup();
    Path oldDisk = copyDisk(1);
    growGroupToFive();
    group.stopNodes(3, 4);
    group.writeValue("without nodes 3 and 4");
    waitUntilAsserted(
        () -> assertThat(group.getMember(2).getStatus().getVoterIdsList()).hasSize(4));

    restoreDisk(1, oldDisk);
    group.startNodes(1);
    group.writeValue("after the restart");

    group.startNodes(3, 4);
    group.placeGroup(0, 1, 2, 3, 4);
    assertThat(group.awaitConvergence())
        .containsExactly("first", "without nodes 3 and 4", "after the restart");
  }

  @Test
  void newReplicaDoesNotVoteWhileItsSiteWouldHoldHalfOfVoters() {
    group.assignSites("a", "b", "c", "a", "b");
    startGroup();
    group.configureNodes(3, 0, 1, 2);
    group.startNodes(3);
    group.placeGroup(0, 1, 2, 3, 4);
    waitUntilAsserted(
        () -> assertThat(group.getMember(3).getStatus().getPhase()).isEqualTo(Phase.ACTIVE));
    Awaitility.await()
        .during(TestGroup.SETTINGS.electionTimeout().multipliedBy(5))
        .until(() -> group.getMember(0).getStatus().getVoterIdsCount() == 3);

    group.configureNodes(4, 3, 0, 1, 2);
    group.startNodes(4);
    group.placeGroup(0, 1, 2, 3, 4);
    assertThat(group.awaitConvergence()).containsExactly("first");
  }
}
