package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.DiskUsage;
import io.wimbrel.raft.ClusterSurvey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
  private static final Endpoint SOURCE = new Endpoint("node", 1);
  private static final Endpoint TARGET = new Endpoint("node", 2);
  private static final int LARGE_GROUP = 0;
  private static final int SMALL_GROUP = 1;

  @Test
  void sourceKeepsReserveForOutgoingReplicaUntilItIsDeleted() {
    assertThat(createBudget(209).fitsReplicaWithReserve(SOURCE, SMALL_GROUP)).isFalse();
    assertThat(createBudget(210).fitsReplicaWithReserve(SOURCE, SMALL_GROUP)).isTrue();
  }

  @Test
  void smallReplicaLeavesBeforeLargeOutgoingReplicaFillsDisk() {
    assertThat(createBudget(99).lacksReserve(SOURCE, SMALL_GROUP)).isTrue();
    assertThat(createBudget(100).lacksReserve(SOURCE, SMALL_GROUP)).isFalse();
  }

  @Test
  void targetNeedsSpaceForRemainderOfIncomingReplica() {
    assertThat(createBudget(69).fitsReplica(TARGET, SMALL_GROUP)).isFalse();
    assertThat(createBudget(70).fitsReplica(TARGET, SMALL_GROUP)).isTrue();
  }

  /** 40 of the large group's 100 bytes have moved to the target. The small group has 10 bytes. */
  private static DiskBudget createBudget(long freeBytes) {
    var usage = DiskUsage.newBuilder().setFreeBytes(freeBytes);
    var survey =
        new ClusterSurvey(
            Map.of(
                SOURCE,
                usage.putReplicaBytes(LARGE_GROUP, 100).build(),
                TARGET,
                usage.putReplicaBytes(LARGE_GROUP, 40).build()),
            List.of(
                new ClusterSurvey.Group(
                    List.of(SOURCE), Set.of(SOURCE, TARGET), Set.of(), false, 100),
                new ClusterSurvey.Group(List.of(), Set.of(), Set.of(), false, 10)));
    return new DiskBudget(survey, List.of(List.of(TARGET), List.of()));
  }
}
