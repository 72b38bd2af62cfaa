package io.wimbrel.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.ChunksDequeuedEvent;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardIds;
import io.wimbrel.protocol.v1.TimedPause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulerTest {
  private final SchedulerFixture fixture = new SchedulerFixture(128);
  private final SchedulerFixture.FakeShard first = fixture.shards.get(0);
  private final SchedulerFixture.FakeShard second = fixture.shards.get(1);

  @Test
  void grantsInGlobalOrderFromABoundedQueue() {
    for (int health = 25; health >= 20; health--) {
      fixture.shards.get(health % 2).addChunks(700, health);
    }
    var grants = new ArrayList<Grant>();
    for (int round = 0; round < 100; round++) {
      fixture.advanceTime(10);
      assertThat(fixture.scheduler.getStatus().getQueuedChunks()).isLessThanOrEqualTo(1000);
      grants.addAll(fixture.pollGrants(150));
    }
    assertThat(grants).extracting(Grant::getHealth).hasSize(4200).isSorted();
  }

  @ParameterizedTest
  @CsvSource({"1000, 10", "100000, 80"})
  void workerGetsItsShareOfAllLargeChunksAtRisk(int urgentCount, int expectedGrantCount) {
    var large = new SchedulerFixture(1 << 20);
    large.shards.getFirst().addChunks(1000, 19);
    large.shards.getFirst().urgentChunkCount = urgentCount;
    large.advanceTime(1000);
    for (int workerId = 101; workerId < 200; workerId++) {
      large.scheduler.pollGrants(
          PollGrantsRequest.newBuilder().setWorkerId(workerId).setSequence(1).build(), _ -> {});
    }

    assertThat(large.pollGrants(80)).hasSize(expectedGrantCount);
  }

  @Test
  void refillsInProportionToBacklogs() {
    first.addChunks(9000, 20);
    second.addChunks(3000, 20);
    for (int round = 0; round < 12; round++) {
      fixture.advanceTime(10);
      fixture.pollGrants(1000);
    }
    fixture.advanceTime(10);

    assertThat(fixture.pollGrants(1000))
        .hasSize(1000)
        .filteredOn(grant -> grant.getShardId() == 0)
        .hasSize(750);
  }

  @Test
  void grantsFollowBacklogsWhileTheQueueIsFull() {
    first.addChunks(18_000, 20);
    second.addChunks(6000, 20);
    fixture.advanceTime(500);
    var grants = new ArrayList<Grant>();
    for (int round = 0; round < 40; round++) {
      grants.addAll(fixture.pollGrants(250));
      fixture.advanceTime(10);
    }

    assertThat(grants).hasSize(10_000);
    assertThat(grants.stream().filter(grant -> grant.getShardId() == 0).count())
        .isBetween(7000L, 8000L);
  }

  @Test
  void oneLessHealthyChunkEvictsFewOthers() {
    first.addChunks(3000, 20);
    second.addChunks(9000, 20);
    for (int round = 0; round < 6; round++) {
      fixture.advanceTime(30);
      fixture.pollGrants(1000);
    }
    fixture.advanceTime(30);
    var evictedCount = new AtomicInteger();
    fixture.eventListener =
        event -> {
          if (event instanceof ChunksDequeuedEvent dequeued) {
            evictedCount.addAndGet(dequeued.getChunkIndexesCount());
          }
        };
    second.addChunks(1, 19);
    fixture.advanceTime(1500);

    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(19);
    assertThat(evictedCount).hasValueLessThanOrEqualTo(64);
  }

  @Test
  void reservedSlotsGoOnlyToChunksAtRisk() {
    first.addChunks(30, 19);
    second.addChunks(100, 20);
    fixture.reservedSlotCount = 45;
    fixture.advanceTime(500);

    assertThat(fixture.pollGrants(50)).extracting(Grant::getHealth).hasSize(30).containsOnly(19);
    assertThat(fixture.pollGrants(50)).extracting(Grant::getHealth).hasSize(5).containsOnly(20);
    assertThat(fixture.pollGrants(45)).isEmpty();
  }

  @Test
  void pollsIdleShardsSlowlyUntilAHostEvent() {
    fixture.advanceTime(3100);
    assertThat(first.pollCount).isBetween(10, 12);

    first.addChunks(1, 12);
    fixture.shards.forEach(shard -> shard.hostEventSequence = 1);
    fixture.scheduler.updateCluster(1, Settings.getDefaultInstance());
    fixture.advanceTime(50);

    assertThat(fixture.pollGrants(1)).hasSize(1);
  }

  @Test
  void lessHealthyChunkEvictsFromAFullQueue() {
    first.addChunks(3000, 28);
    fixture.advanceTime(500);
    assertThat(fixture.scheduler.getStatus().getQueuedChunks()).isGreaterThan(950);
    second.addChunks(100, 11);
    fixture.advanceTime(200);

    assertThat(fixture.pollGrants(100)).extracting(Grant::getHealth).hasSize(100).containsOnly(11);
    assertThat(first.marks.cardinality()).isLessThanOrEqualTo(900);
  }

  @Test
  void failedChunkGatesDispatchAtOnce() {
    Grant grant = startWorstChunk();
    var result =
        GrantResult.newBuilder()
            .setTerm(1)
            .setGrantId(grant.getGrantId())
            .setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED)
            .setHealth(12)
            .build();

    assertThat(fixture.pollGrants(5, result)).isEmpty();
    fixture.advanceTime(30);
    assertThat(fixture.pollGrants(2)).extracting(Grant::getHealth).containsExactly(12, 20);
  }

  @Test
  void lostGrantReturnsAtItsPriority() {
    addBacklog();
    assertThat(fixture.sendPoll(1)).hasSize(1);

    assertThat(fixture.pollGrants(1)).isEmpty();
    fixture.advanceTime(30);
    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(12);
  }

  @Test
  void grantsOfASilentWorkerExpire() {
    startWorstChunk();
    fixture.advanceTime(2100);

    assertThat(fixture.scheduler.getStatus().getStartedChunks()).isZero();
    assertThat(fixture.getAlertNames()).containsExactly("no_workers");
    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(12);
  }

  @Test
  void silentShardHoldsDispatchAtItsLastMinimumUntilExcluded() {
    second.addChunks(2, 12);
    addBacklog();
    first.reachable = false;
    fixture.advanceTime(3000);

    assertThat(fixture.pollGrants(10))
        .hasSize(2)
        .allMatch(grant -> grant.getShardId() == 1 && grant.getHealth() == 12);
    assertThat(fixture.getAlertNames()).containsExactly("shard_silent");
    assertThat(fixture.leaseRequests.getLast().getCandidate().getShardMinimaMap())
        .containsEntry(0, 12);

    fixture.scheduler.updateCluster(
        0, Settings.newBuilder().setExcludedShards(ShardIds.newBuilder().addShardIds(0)).build());
    assertThat(fixture.pollGrants(10)).hasSize(10);
  }

  @Test
  void successorHoldsDispatchAtTheInheritedMinimum() {
    fixture.leaseResponse.getLeaseBuilder().putShardMinima(0, 15);
    first.reachable = false;
    second.addChunks(1, 15);
    second.addChunks(1, 16);
    fixture.advanceTime(1000);

    assertThat(fixture.pollGrants(10)).extracting(Grant::getHealth).containsExactly(15);
  }

  @Test
  void addedShardJoinsTheTermWithoutStoppingDispatch() {
    addBacklog();
    var added = new SchedulerFixture.FakeShard();
    fixture.shards.add(added);
    fixture.scheduler.updateShardCount(3);
    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(12);

    added.addChunks(1, 11);
    fixture.advanceTime(1500);
    assertThat(fixture.pollGrants(1)).extracting(Grant::getShardId).containsExactly(2);
  }

  @Test
  void addedShardThatNeverReportedDoesNotHoldASuccessor() {
    var added = new SchedulerFixture.FakeShard();
    added.reachable = false;
    fixture.shards.add(added);
    fixture.scheduler.updateShardCount(3);
    first.addChunks(1, 20);
    fixture.advanceTime(1000);

    assertThat(fixture.pollGrants(1)).hasSize(1);
  }

  @Test
  void blockedChunkHoldsHealthierChunks() {
    second.blockedMinimum = 15;
    addBacklog();

    assertThat(fixture.pollGrants(10)).extracting(Grant::getHealth).containsExactly(12);
    assertThat(fixture.getAlertNames()).containsExactly("repair_blocked");
  }

  @Test
  void shardBehindOnHostEventsStopsDispatch() {
    addBacklog();
    fixture.scheduler.updateCluster(5, Settings.getDefaultInstance());
    first.hostEventSequence = 5;
    fixture.advanceTime(3100);
    assertThat(fixture.pollGrants(1)).isEmpty();
    assertThat(fixture.getAlertNames()).containsExactly("shard_lagging");

    second.hostEventSequence = 5;
    fixture.advanceTime(100);
    assertThat(fixture.pollGrants(1)).hasSize(1);
  }

  @Test
  void hostEventsThatChangeNoHealthKeepTheQueueAndDispatch() {
    first.addChunks(500, 20);
    fixture.advanceTime(1000);
    for (int sequence = 1; sequence <= 20; sequence++) {
      fixture.scheduler.updateCluster(sequence, Settings.getDefaultInstance());
      for (int step = 0; step < 5; step++) {
        int queuedCount = fixture.scheduler.getStatus().getQueuedChunks();
        fixture.advanceTime(100);
        assertThat(fixture.pollGrants(1)).hasSize(1);
        assertThat(fixture.scheduler.getStatus().getQueuedChunks()).isEqualTo(queuedCount - 1);
        first.hostEventSequence = sequence;
        second.hostEventSequence = sequence;
      }
    }
  }

  @Test
  void resumedLeaderGrantsNothingFromItsOldQueue() {
    addBacklog();
    fixture.leaseReachable = false;
    fixture.pauseProcess(65_000);
    fixture.advanceTime(500);

    assertThat(fixture.pollGrants(10)).isEmpty();
    assertThat(fixture.scheduler.getStatus().getQueuedChunks()).isZero();
  }

  @Test
  void pauseBetweenTheLeaseCheckAndTheGrantSendsNoGrant() {
    addBacklog();
    fixture.leaseReachable = false;
    var outcomes = new ArrayList<GrantOutcome>();
    fixture.eventListener =
        event -> {
          if (event instanceof ChunksGrantedEvent) {
            fixture.pauseProcess(100_000);
          } else if (event instanceof GrantsEndedEvent ended) {
            outcomes.addAll(ended.getOutcomesList());
          }
        };

    assertThat(fixture.pollGrants(4)).isEmpty();
    assertThat(outcomes).hasSize(4).containsOnly(GrantOutcome.GRANT_OUTCOME_WITHDRAWN);
    assertThat(fixture.scheduler.getStatus().getStartedChunks()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "1, 10000"})
  void safeChunksWaitUntilTheLastOnesAtRiskAreSafeOrOverdue(int remainingCount, int delayMs) {
    fixture.concurrencyLimit = 100;
    first.addChunks(30, 19);
    first.urgentChunkCount = 30;
    second.addChunks(50, 20);
    fixture.advanceTime(500);
    assertThat(fixture.pollGrants(100)).extracting(Grant::getHealth).hasSize(30).containsOnly(19);
    fixture.advanceTime(100);
    assertThat(fixture.pollGrants(100)).isEmpty();

    first.urgentChunkCount = remainingCount;
    for (int elapsedMs = 0; elapsedMs < delayMs; elapsedMs += 100) {
      fixture.pollGrants(0);
      fixture.advanceTime(100);
    }
    assertThat(fixture.pollGrants(100)).hasSize(50);
  }

  @Test
  void fewChunksAtRiskDoNotDelaySafeOnes() {
    fixture.concurrencyLimit = 100;
    first.urgentChunkCount = 1;
    addBacklog();

    assertThat(fixture.pollGrants(100)).hasSize(51);
  }

  @Test
  void closedReadGateIsPolledAtTheRateOfHeartbeats() {
    first.gateClosed = true;
    first.addChunks(10, 25);
    fixture.advanceTime(1000);
    assertThat(first.pollCount).isLessThan(30);

    first.gateClosed = false;
    fixture.advanceTime(120);
    assertThat(fixture.pollGrants(10)).hasSize(10);
  }

  @Test
  void hostEventMissedDuringALeaseOutageGatesAtOnce() {
    addBacklog();
    fixture.leaseReachable = false;
    fixture.advanceTime(10_000);
    fixture.leaseReachable = true;
    fixture.scheduler.updateCluster(5, Settings.getDefaultInstance());
    fixture.advanceTime(600);

    assertThat(fixture.scheduler.getStatus().getQueuedChunks()).isPositive();
    assertThat(fixture.pollGrants(10)).isEmpty();
  }

  @Test
  void leaderWithoutALeaseRequestsNoReport() {
    addBacklog();
    fixture.leaseReachable = false;
    fixture.advanceTime(5000);
    second.addChunks(1, 10);
    fixture.advanceTime(1000);

    assertThat(fixture.scheduler.getStatus().getShards(1).getReport().getOverallMinimum())
        .isEqualTo(20);
  }

  @Test
  void briefPauseRequiresFreshReports() {
    addBacklog();
    fixture.pauseProcess(2000);
    second.addChunks(1, 10);

    assertThat(fixture.pollGrants(1)).isEmpty();
    fixture.advanceTime(50);
    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(10);
  }

  @Test
  void deposedShardLeaderCountsAsSilent() {
    first.shardTerm = 2;
    addBacklog();
    first.shardTerm = 1;
    fixture.advanceTime(500);

    assertThat(fixture.pollGrants(10)).isEmpty();
    assertThat(fixture.getAlertNames()).containsExactly("shard_silent");
  }

  @Test
  void leaderYieldsToAStandbyThatReachesMoreShards() {
    fixture.leaseResponse.setStandbyReachableShardCount(2);
    fixture.advanceTime(5000);
    assertThat(fixture.leaseRequests).noneMatch(LeaseRequest::getRelease);

    first.reachable = false;
    fixture.advanceTime(4000);
    assertThat(fixture.leaseRequests).anyMatch(LeaseRequest::getRelease);

    fixture.advanceTime(4000);
    assertThat(fixture.leaseRequests.getLast().getCandidate().getHolderId())
        .isNotEqualTo(fixture.leaseRequests.getFirst().getCandidate().getHolderId());
  }

  @Test
  void leaderWithoutWorkersYieldsOnlyWithBacklogAndStandby() {
    fixture.leaseResponse.setStandbyReachableShardCount(2);
    fixture.advanceTime(20_000);
    fixture.leaseResponse.setStandbyReachableShardCount(0);
    addBacklog();
    fixture.advanceTime(20_000);
    assertThat(fixture.leaseRequests).noneMatch(LeaseRequest::getRelease);

    fixture.leaseResponse.setStandbyReachableShardCount(2);
    fixture.advanceTime(9000);
    assertThat(fixture.leaseRequests).anyMatch(LeaseRequest::getRelease);
  }

  @Test
  void pausedRepairGrantsNothing() {
    addBacklog();
    fixture.scheduler.updateCluster(0, Settings.newBuilder().setRepairPaused(true).build());
    assertThat(fixture.pollGrants(1)).isEmpty();

    fixture.scheduler.updateCluster(0, Settings.getDefaultInstance());
    fixture.advanceTime(50);
    assertThat(fixture.pollGrants(1)).extracting(Grant::getHealth).containsExactly(12);
  }

  @ParameterizedTest
  @CsvSource({"22, 22", "5, 19"})
  void timedPauseHoldsOnlySafeChunksAboveItsHealth(int aboveHealth, int expectedMaxHealth) {
    first.addChunks(1500, expectedMaxHealth + 1);
    var pause = TimedPause.newBuilder().setAboveHealth(aboveHealth).setDurationS(60);
    fixture.scheduler.updateCluster(0, Settings.newBuilder().setTimedPause(pause).build());
    fixture.advanceTime(500);
    assertThat(fixture.pollGrants(10)).isEmpty();
    assertThat(fixture.scheduler.getStatus().getAlertsList())
        .extracting(Alert::getName)
        .contains("repair_paused");

    // These chunks appear while the queue is full of held ones.
    first.addChunks(1, expectedMaxHealth);
    second.addChunks(1, 12);
    fixture.advanceTime(500);
    assertThat(fixture.pollGrants(10))
        .extracting(Grant::getHealth)
        .containsExactly(12, expectedMaxHealth);
  }

  @Test
  void bandwidthLimitBoundsTransferredBytes() {
    fixture.scheduler.updateCluster(
        0, Settings.newBuilder().setRepairLimitBytesPerS(10_000).build());
    first.addChunks(500, 20);
    var results = new GrantResult[0];
    for (int round = 0; round < 1000; round++) {
      fixture.advanceTime(10);
      results =
          fixture.pollGrants(100, results).stream()
              .map(grant ->
                  GrantResult.newBuilder()
                      .setTerm(1)
                      .setGrantId(grant.getGrantId())
                      .setHealth(20)
                      .setTransferredBytes(1000)
                      .build())
              .toArray(GrantResult[]::new);
    }
    assertThat(fixture.scheduler.getStatus().getGrantedChunks()).isBetween(95L, 101L);
  }

  @Test
  void bandwidthLimitAssumesFullChunksAfterASmallOne() {
    fixture.scheduler.updateCluster(
        0, Settings.newBuilder().setRepairLimitBytesPerS(10_000).build());
    first.addChunks(500, 20);
    fixture.advanceTime(1000);
    long grantId = fixture.pollGrants(1).getFirst().getGrantId();
    var result = GrantResult.newBuilder().setTerm(1).setGrantId(grantId).setHealth(20);

    // A full repair moves 30 pieces of 128 bytes.
    assertThat(fixture.pollGrants(100, result.setTransferredBytes(30).build())).hasSize(3);
  }

  @Test
  void leaseTimeoutIsAbsentWhileTheBandwidthLimitWouldDelayTheNextGrant() {
    fixture.scheduler.updateCluster(0, Settings.newBuilder().setRepairLimitBytesPerS(1000).build());
    first.addChunks(1, 15);
    fixture.advanceTime(1000);
    assertThat(fixture.pollGrants(1)).hasSize(1);
    var request = PollGrantsRequest.newBuilder().setWorkerId(8);
    var responses = new ArrayList<PollGrantsResponse>();
    fixture.scheduler.pollGrants(request.setSequence(1).build(), responses::add);
    for (int elapsedS = 0; elapsedS < 4; elapsedS++) {
      fixture.advanceTime(1000);
      fixture.pollGrants(0);
    }
    fixture.scheduler.pollGrants(request.setSequence(2).build(), responses::add);

    assertThat(responses)
        .extracting(PollGrantsResponse::hasLeaseTimeoutMs)
        .containsExactly(false, true);
  }

  @Test
  void reportsChunkStates() {
    addBacklog();
    fixture.pollGrants(2);
    var chunks =
        ChunkIndexes.newBuilder().setShardId(1).addAllChunkIndexes(List.of(0, 1, 99)).build();

    assertThat(fixture.scheduler.getChunkStates(chunks).getStatesList())
        .containsExactly(
            ChunkState.CHUNK_STATE_STARTED,
            ChunkState.CHUNK_STATE_QUEUED,
            ChunkState.CHUNK_STATE_UNSELECTED);
  }

  private void addBacklog() {
    first.addChunks(1, 12);
    second.addChunks(50, 20);
    fixture.advanceTime(300);
  }

  private Grant startWorstChunk() {
    addBacklog();
    return fixture.pollGrants(1).getFirst();
  }
}
