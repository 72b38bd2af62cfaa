package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.DiskUsage;
import io.wimbrel.raft.ClusterSurvey;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** In each test the only group must move from SOURCE, which is retiring, to TARGET. */
class MembershipWatchdogTest {
  private static final Endpoint SOURCE = new Endpoint("node", 1);
  private static final Endpoint TARGET = new Endpoint("node", 2);
  private static final long REPLICA_BYTES = 100;

  private Endpoint placedNode = TARGET;
  private Set<Endpoint> respondents = Set.of(SOURCE, TARGET);
  private Set<Endpoint> failedNodes = Set.of();
  private long diskBytes = REPLICA_BYTES;

  @Test
  void acceptsSlowTransfer() {
    assertThatNoException().isThrownBy(() -> observeTransfer(10, 20, 30, 40));
  }

  @Test
  void reportsTransferThatReceivesNothing() {
    assertThatThrownBy(() -> observeTransfer(10, 10))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("no progress for 120 s", "Moving groups: [cluster]");
  }

  @Test
  void reportsRepeatedTransferThatDoesNotFit() {
    diskBytes = REPLICA_BYTES / 2;

    assertThatThrownBy(() -> observeTransfer(10, 40, 20))
        .hasMessageContaining("node:2 lacks the disk space");
  }

  @Test
  void reportsRetirementWithoutTarget() {
    placedNode = SOURCE;
    diskBytes = REPLICA_BYTES / 2;

    assertThatThrownBy(() -> observeTransfer(0, 0))
        .hasMessageContaining("no usable node has disk space for cluster");
  }

  @Test
  void groupThatShrinksNeedsNoTarget() {
    List<Endpoint> nodes = List.of(SOURCE, TARGET);
    var placement = new ReplicaPlacement(1, nodes, List.of(SOURCE), List.of(nodes), Sites.NONE);
    var group = new ClusterSurvey.Group(nodes, respondents, Set.of(), true, REPLICA_BYTES);
    DiskUsage usage = DiskUsage.newBuilder().setFreeBytes(1L << 40).build();
    var survey = new ClusterSurvey(Maps.toMap(nodes, _ -> usage), List.of(group));

    assertThat(new MembershipProgress(placement, survey).listErrors()).isEmpty();
  }

  @Test
  void reportsUnreachableTarget() {
    respondents = Set.of(SOURCE);

    assertThatThrownBy(() -> observeTransfer(0, 0)).hasMessageContaining("node:2 is unreachable");
  }

  @Test
  void reportsFailedReplica() {
    failedNodes = Set.of(TARGET);

    assertThatThrownBy(() -> observeTransfer(20, 10))
        .hasMessageContaining("cluster has failed on node:2 (disk full)");
  }

  /** Passes one survey per STALL_TIMEOUT to a new watchdog. */
  private void observeTransfer(long... receivedByteCounts) {
    var placement =
        new ReplicaPlacement(
            1, List.of(SOURCE, TARGET), List.of(SOURCE), List.of(List.of(placedNode)), Sites.NONE);
    var group =
        new ClusterSurvey.Group(
            List.of(SOURCE),
            Sets.difference(respondents, failedNodes),
            failedNodes,
            false,
            REPLICA_BYTES);
    long nowNanos = 0;
    var watchdog = new MembershipWatchdog(nowNanos);
    for (long receivedBytes : receivedByteCounts) {
      DiskUsage usage =
          DiskUsage.newBuilder()
              .setFreeBytes(diskBytes - receivedBytes)
              .putReplicaBytes(0, receivedBytes)
              .build();
      var survey = new ClusterSurvey(Maps.toMap(respondents, _ -> usage), List.of(group));
      watchdog.requireProgress(new MembershipProgress(placement, survey), nowNanos);
      nowNanos += MembershipWatchdog.STALL_TIMEOUT.toNanos();
    }
  }
}
