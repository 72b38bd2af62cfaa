package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.cluster.LeaseArbiter.Decision;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaseArbiterTest {
  private static final SchedulerLease HELD =
      SchedulerLease.newBuilder().setTerm(5).setHolderId(1).build();

  private final LeaseArbiter arbiter = new LeaseArbiter(0);

  @Test
  void newLeaderWaitsForInheritedLeaseToExpire() {
    assertThat(requestLease(HELD, 2, 3, 4000)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 2, 3, 4400)).isEqualTo(Decision.TAKE_OVER);
  }

  @Test
  void renewalPostponesTakeover() {
    assertThat(requestLease(HELD, 1, 3, 3000)).isEqualTo(Decision.RENEW);
    assertThat(requestLease(HELD, 2, 3, 7000)).isEqualTo(Decision.REFUSE);
  }

  @Test
  void refusesRenewalAndSecondTakeoverWhileTakeoverCommits() {
    assertThat(requestLease(HELD, 2, 3, 5000)).isEqualTo(Decision.TAKE_OVER);
    assertThat(requestLease(HELD, 1, 3, 5001)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 3, 3, 5002)).isEqualTo(Decision.REFUSE);
  }

  @Test
  void prefersStandbyThatReachesMoreShards() {
    assertThat(requestLease(HELD, 2, 3, 4000)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 3, 1, 4500)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 2, 3, 4600)).isEqualTo(Decision.TAKE_OVER);
  }

  @Test
  void grantsVacantLeaseImmediatelyToOneCandidate() {
    SchedulerLease vacant = SchedulerLease.getDefaultInstance();
    assertThat(requestLease(vacant, 2, 3, 0)).isEqualTo(Decision.TAKE_OVER);
    assertThat(requestLease(vacant, 3, 3, 1)).isEqualTo(Decision.REFUSE);
  }

  private Decision requestLease(
      SchedulerLease current, long holderId, int reachableShardCount, long timeMs) {
    var candidate =
        SchedulerLease.newBuilder()
            .setHolderId(holderId)
            .setReachableShardCount(reachableShardCount);
    return arbiter.decideRequest(
        current,
        LeaseRequest.newBuilder().setCandidate(candidate).build(),
        TimeUnit.MILLISECONDS.toNanos(timeMs));
  }
}
