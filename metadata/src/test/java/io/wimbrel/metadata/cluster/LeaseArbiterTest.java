package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.cluster.LeaseArbiter.Decision;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseArbiterTest {
  private static final SchedulerLease HELD =
      SchedulerLease.newBuilder().setTerm(5).setHolderId(1).build();

  private LeaseArbiter arbiter = createArbiter(0, FeatureLevels.LEVEL_3);

  @Test
  void newLeaderWaitsForInheritedLeaseToExpire() {
    assertThat(requestLease(HELD, 2, 3, 4000)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 2, 3, 4400)).isEqualTo(Decision.TAKE_OVER);
  }

  @ParameterizedTest
  @CsvSource({"4, 0, 3300", "4, 2000, 1300", "4, 9000, 500", "3, 2000, 2400"})
  void inheritedLeaseCountsFromTheEndOfThePredecessor(
      int featureLevel, long leaderlessMs, long takeoverMs) {
    arbiter = createArbiter(leaderlessMs, featureLevel);

    assertThat(requestLease(HELD, 2, 3, takeoverMs - 1)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 2, 3, takeoverMs)).isEqualTo(Decision.TAKE_OVER);
  }

  @Test
  void renewalWhoseResponseMayBeLostDoesNotShortenTheLeaseOfAnOlderBuild() {
    assertThat(requestLease(HELD, 1, 3, 100)).isEqualTo(Decision.RENEW);
    assertThat(requestLease(HELD, 2, 3, 4399)).isEqualTo(Decision.REFUSE);
  }

  @Test
  void leaseOfStoppedHolderPassesAtOnceToOneCandidate() {
    arbiter.recordStoppedHolder(HELD.getTerm() - 1);
    assertThat(requestLease(HELD, 2, 3, 600)).isEqualTo(Decision.REFUSE);

    arbiter.recordStoppedHolder(HELD.getTerm());
    assertThat(requestLease(HELD, 2, 3, 700)).isEqualTo(Decision.TAKE_OVER);
    assertThat(requestLease(HELD, 3, 3, 1500)).isEqualTo(Decision.REFUSE);
  }

  @Test
  void renewalPostponesTakeover() {
    assertThat(requestLease(HELD, 1, 3, 3000)).isEqualTo(Decision.RENEW);
    assertThat(requestLease(HELD, 2, 3, 6299)).isEqualTo(Decision.REFUSE);
    assertThat(requestLease(HELD, 2, 3, 6300)).isEqualTo(Decision.TAKE_OVER);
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

  private static LeaseArbiter createArbiter(long leaderlessMs, int featureLevel) {
    return new LeaseArbiter(0, -TimeUnit.MILLISECONDS.toNanos(leaderlessMs), featureLevel);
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
