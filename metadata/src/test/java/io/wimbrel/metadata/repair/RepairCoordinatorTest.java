package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.ShardReadCounts;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RepairCoordinatorTest extends CoordinatorTestBase {
  RepairCoordinatorTest() {
    super(Map.of());
  }

  @Test
  void cleanRepairTakesOneReadAndCountsAsDegradedUntilItCommits() {
    fixture.putFile("a", 1, 1, 2, 3, 4);
    pollShard(10);
    assertThat(beginRepair(4).getLiveMask()).isEqualTo(0b1111);
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(4);

    assertThat(commitAttempt(createReplacement(4, 5)).getHealths(0)).isEqualTo(Healths.NONE);
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(Healths.NONE);
    assertThat(fixture.getRepairReadCount()).isOne();
  }

  @Test
  void readsAreTracedBeforeTheirAnswers() {
    fixture.putFile("a", 1, 1, 2, 3, 4);
    beginRepair(4);
    commitAttempt(createReplacement(4, 5));

    assertThat(Iterables.filter(fixture.events, ShardReadCounts.class))
        .map(counts -> counts.getReadsByPurposeOrThrow("repair"))
        .containsExactly(1L, 1L);
  }

  @Test
  void unavailableChunksTakeNoSlotAndComeFirstWhenPiecesReturn() {
    fixture.putFile("lost", 200, 1, 2);
    fixture.putFile("degraded", 2, 3, 4, 5);
    fixture.updateHosts(status -> status.setOnline(false), 1);
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);

    fixture.updateHosts(status -> status.setOnline(true), 1);
    assertThat(pollShard(200).getRefill().getHealthsList()).hasSize(200).containsOnly(2);
  }

  @Test
  void readableChunkComesFirstAndAcceptsItsCommit() {
    fixture.putFile("readable", 1, 1, 2);
    fixture.putFile("degraded", 1, 3, 4);
    fixture.updateHosts(status -> status.setOnline(false), 1);
    setFirstChunkReadable();

    assertThat(pollShard(0).getReport().getSchedulableMinimum()).isOne();
    assertThat(pollShard(5).getRefill().getHealthsList()).containsExactly(1, 2);
    assertThat(pollShard(5).getReport().getSchedulableMinimum()).isEqualTo(Healths.NONE);
    assertThat(pollShard(0).getReport().getOverallMinimum()).isOne();
    assertThat(beginRepair(1).hasRecord()).isTrue();
    assertThat(commitAttempt(createReplacement(4, 5)).getHealths(0)).isEqualTo(2);
  }

  @Test
  void failedAttemptMakesAReadableChunkUnavailableAgain() {
    fixture.putFile("readable", 1, 1, 2);
    fixture.updateHosts(status -> status.setOnline(false), 1);
    setFirstChunkReadable();

    failRepair(0, beginRepair(1).getRecord());

    assertThat(beginRepair(1).hasRecord()).isFalse();
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(Healths.NONE);
  }

  private void setFirstChunkReadable() {
    fixture.shard.updateSchedule(health -> {
      health.setReadable(0, true);
      return true;
    });
  }

  @Test
  void returnedPiecesCancelQueuedAndGrantedRepairsWithoutARead() {
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    fixture.updateHosts(status -> status.setOnline(false), 1);
    poll.setQueued(pollShard(1).getRefill());
    fixture.updateHosts(status -> status.setOnline(true), 1);

    assertThat(pollShard(0).getChanged().getHealthsList()).containsExactly(Healths.NONE);
    assertThat(beginRepair(4).hasRecord()).isFalse();
    assertThat(fixture.getRepairReadCount()).isZero();
  }

  @Test
  void blockedChunkIsNotReadUntilAHostAcceptsPieces() {
    fixture.putFile("a", 1, 1, 2, 3);
    fixture.updateHosts(status -> status.setFull(true), 4, 5, 6);
    long markId = pollShard(1).getRefill().getMarkIds(0);
    assertThat(beginRepair(3).getBlocked()).isTrue();
    poll.addReleasedMarkIds(markId);
    timeNanos += Duration.ofHours(1).toNanos();
    fixture.updateHosts(status -> status.setOnline(false), 6);
    assertThat(pollShard(1).getRefill().getMarkIdsList()).isEmpty();

    assertThat(fixture.getRepairReadCount()).isZero();

    fixture.updateHosts(status -> status.setFull(false), 4);
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
    assertThat(beginRepair(3).hasRecord()).isTrue();
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(3);

    commitAttempt(createReplacement(3, 4));
    timeNanos += Duration.ofMillis(1).toNanos();
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
  }

  @Test
  void chunkIsNotReadWhileProbesFindEveryTargetFull() {
    fixture.putFile("a", 1, 1, 2, 3);
    assertThat(coordinator.listHostsToCheck()).containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
    var check =
        new CapacityCheck(
            5,
            hostId ->
                CompletableFuture.completedFuture(new HostClient.ProbeResult(1, 0, hostId > 3)));
    assertThat(check.findRefusingHosts(coordinator.listHostsToCheck()).join().fullHostIds())
        .containsExactlyInAnyOrder(4, 5, 6);
    assertThat(beginRepair(3, 4, 5, 6).getBlocked()).isTrue();
    assertThat(fixture.getRepairReadCount()).isZero();

    timeNanos += Duration.ofSeconds(1).toNanos();
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
    assertThat(beginRepair(3, 5, 6).hasRecord()).isTrue();
    commitAttempt(createReplacement(3, 4));
    assertThat(coordinator.listHostsToCheck()).isEmpty();
  }

  @Test
  void unreadablePieceOnAnAcceptingHostUnblocksTheChunk() {
    fixture.putFile("a", 1, 1, 2, 3, 4);
    fixture.updateHosts(status -> status.setFull(true), 3, 4, 5, 6);
    assertThat(beginRepair(4).getBlocked()).isTrue();

    fixture
        .shard
        .reportPieces(List.of(PieceReport.newBuilder().setChunkId(1).setHostId(1).build()))
        .join();

    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
    assertThat(beginRepair(3).hasRecord()).isTrue();
  }

  @Test
  void lostRefillIsOfferedAgainAndARepeatedPollIsNot() {
    fixture.putFile("a", 1, 1, 2, 3);
    PollShardRequest lost = poll.setSequence(1).setRefillCount(5).build();
    assertThat(coordinator.pollShard(lost)).isEqualTo(coordinator.pollShard(lost));

    assertThat(pollShard(5).getRefill().getChunkIndexesList()).containsExactly(0);
    assertThat(pollShard(5).getRefill().getChunkIndexesList()).isEmpty();
  }

  @Test
  void pollThatTwoLeadersAnswerLeaksNoMark() {
    fixture.putFile("a", 1, 1, 2, 3);
    PollShardRequest duplicate = poll.clone().setSequence(1).setRefillCount(1).build();
    pollShard(1);
    fixture.stateMachine.startLeading(2);
    coordinator.pollShard(duplicate);

    assertThat(pollShard(0).getReport().getSchedulableMinimum()).isEqualTo(3);
  }

  @Test
  void newSchedulerTermDropsMarksAndFencesTheOldTerm() {
    fixture.putFile("a", 1, 1, 2, 3);
    pollShard(1);
    poll.setTerm(2);
    assertThat(pollShard(0).getReport().getSchedulableMinimum()).isEqualTo(3);

    poll.setTerm(1);
    assertThatThrownBy(() -> pollShard(1)).hasMessageContaining("superseded");
  }

  @Test
  void releaseOfADeletedChunkKeepsTheMarkOfItsReusedIndex() {
    fixture.putFile("a", 1, 1, 2, 3);
    long deletedMarkId = pollShard(1).getRefill().getMarkIds(0);
    fixture.deleteFile("a");
    fixture.putFile("b", 1, 1, 2);
    assertThat(pollShard(1).getRefill().getChunkIndexesList()).containsExactly(0);

    poll.addReleasedMarkIds(deletedMarkId);
    assertThat(pollShard(1).getRefill().getChunkIndexesList()).isEmpty();
  }

  @Test
  void leaseFollowsEveryChangeWithoutARead() {
    fixture.putFile("a", 1, 1, 2, 3, 4);
    failRepair(0, beginRepair(4).getRecord());
    fixture.updateHosts(status -> status.setOnline(false), 2);
    assertThat(beginRepair(4).getLiveMask()).isEqualTo(0b1101);

    PieceReport report = PieceReport.newBuilder().setChunkId(1).setHostId(1).build();
    fixture.shard.reportPieces(List.of(report)).join();
    commitAttempt(createReplacement(4, 5).setInProgress(true));
    BegunRepair repair = beginRepair(4);
    assertThat(repair.getLiveMask()).isEqualTo(0b11100);
    assertThat(fixture.shard.readChunks(ReadPurpose.CLIENT, new int[] {0}))
        .containsExactly(repair.getRecord());

    fixture.updateHosts(status -> status.setFull(true), 1, 5, 6);
    assertThat(beginRepair(4).getBlocked()).isTrue();
    assertThat(fixture.getRepairReadCount()).isOne();
  }

  @Test
  void repairInTwoStagesTakesTwoReads() {
    fixture.putFile("a", 1, 1, 2);
    beginRepair(2);
    commitAttempt(createReplacement(2, 3).setInProgress(true));
    commitAttempt(createReplacement(3, 4));
    beginRepair(4);

    assertThat(commitAttempt(createReplacement(4, 5)).getHealths(0)).isEqualTo(Healths.NONE);
    assertThat(fixture.getRepairReadCount()).isEqualTo(2);
  }

  @Test
  void commitForAChunkWhoseHostsReturnedReadsNothing() {
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    assertThat(commitAttempt(createReplacement(0, 6)).getReplacedPieceCounts(0)).isZero();
    assertThat(fixture.getRepairReadCount()).isZero();
  }

  @Test
  void missingTargetDelaysTheNextGrantWithoutHidingTheChunk() {
    fixture.putFile("a", 1, 1, 2, 3);
    beginRepair(3);
    commitAttempt(createFailure().setBlocked(true));

    PollShardResponse response = pollShard(1);
    assertThat(response.getRefill().getMarkIdsList()).isEmpty();
    assertThat(response.getReport().getBlockedMinimum()).isEqualTo(3);

    timeNanos += Duration.ofSeconds(1).toNanos();
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
  }
}
