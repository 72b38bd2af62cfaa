package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One chunk of health 3, whose repair has begun and then fails or is granted again. */
class FailedRepairsTest extends CoordinatorTestBase {
  private ChunkRecord record = ChunkRecord.getDefaultInstance();

  FailedRepairsTest() {
    super(Map.of());
  }

  @BeforeEach
  void beginFirstRepair() {
    fixture.putFile("a", 1, 1, 2, 3);
    record = beginRepair(3).getRecord();
  }

  @Test
  void repeatedChecksumMismatchMakesTheChunkUnavailable() {
    failChecksums(3);
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(Healths.NONE);
    assertThat(alerts.listAlerts())
        .extracting(Alert::getName)
        .containsExactly("chunk_checksum_mismatch");

    fixture.deleteFile("a");
    assertThat(alerts.listAlerts()).isEmpty();
  }

  @Test
  void undecodableChunkIsRetriedAndStaysUnavailableUntilItsCommit() {
    failChecksums(3);
    advanceTime(15);
    assertThat(pollShard(0).getReport().getSchedulableMinimum()).isEqualTo(3);
    assertThat(fixture.shard.countUnavailableChunks()).isOne();
    failChecksums(1);
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(Healths.NONE);

    advanceTime(15);
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
    assertThat(beginRepair(3).hasRecord()).isTrue();
    commitAttempt(createReplacement(3, 4));
    assertThat(fixture.shard.countUnavailableChunks()).isZero();
    assertThat(alerts.listAlerts()).isEmpty();
  }

  @Test
  void leaseOfADeletedChunkEndsAlthoughItsIndexIsReusedAtEqualHealth() {
    reuseChunkIndex();
    advanceTime(8);
    failRepair(0, record);

    assertThat(pollShard(0).getReport().getBlockedCount()).isZero();
    assertThat(beginRepair(3).getRecord().getChunkId()).isEqualTo(2);
  }

  @Test
  void failuresOfADeletedChunkDoNotApplyToTheChunkThatReusesItsIndex() {
    reuseChunkIndex();
    beginRepair(3);

    failChecksums(3);
    commitAttempt(createFailure().setBlocked(true));

    assertThat(fixture.shard.countUnavailableChunks()).isZero();
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
  }

  @Test
  void furtherAttemptsReadNothingAndLearnOfTheEarlierOnes() {
    failRepair(0, record);
    beginRepair(3);
    commitAttempt(createFailure().setLeaseExpired(true));
    BegunRepair repair = beginRepair(3);

    assertThat(repair.getFailureCount()).isOne();
    assertThat(repair.getExpiryCount()).isOne();
    assertThat(pollShard(0).getReport().getBlockedCount()).isZero();
    assertThat(fixture.getRepairReadCount()).isOne();
  }

  @Test
  void overdueFailureBlocksHealthierChunksUntilACommit() {
    failRepair(0, record);
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
    advanceTime(8);
    assertThat(commitAttempt(createFailure()).getBlocked(0)).isTrue();
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(3);

    commitAttempt(createReplacement(3, 4));
    advanceTime(1);
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
  }

  @Test
  void thirdBeginBlocksHealthierChunksUntilTheChunkIsDeleted() {
    beginRepair(3);
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
    beginRepair(3);
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(3);

    fixture.deleteFile("a");
    advanceTime(1);
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
  }

  @Test
  void repairsThatReturningHostsEndedDoNotBlockTheChunkLater() {
    fixture.deleteFile("a");
    fixture.putFile("b", 1, 1, 2, 3, 4, 5);
    for (int outageIndex = 0; outageIndex < 3; outageIndex++) {
      fixture.updateHosts(status -> status.setOnline(false), 4, 5);
      assertThat(beginRepair(3).hasRecord()).isTrue();
      assertThat(pollShard(0).getReport().getBlockedCount()).isZero();
      fixture.updateHosts(status -> status.setOnline(true), 4, 5);
      commitAttempt(createFailure());
    }
  }

  @Test
  void renewedLeaseDelaysAnotherGrantUntilItEndsOrExpires() {
    renewLeases(0);
    assertThat(isHeld()).isTrue();
    renewLeases();
    assertThat(isHeld()).isFalse();

    renewLeases(0);
    failRepair(0, record);
    assertThat(isHeld()).isFalse();

    renewLeases(0);
    advanceTime(1);
    assertThat(isHeld()).isTrue();
    advanceTime(1);
    assertThat(isHeld()).isFalse();
    assertThat(fixture.getRepairReadCount()).isOne();
  }

  @Test
  void commitCarriesARenewal() {
    var request = CommitRepairsRequest.newBuilder();
    request.getRenewalBuilder().setWorkerId(1).addChunkIndexes(0).addChunkIds(record.getChunkId());

    coordinator.commitRepairs(request.build()).join();

    assertThat(isHeld()).isTrue();
  }

  @Test
  void newLeaderLearnsOfARunningRepairAndReadsItsRecordOnce() {
    fixture.stateMachine.startLeading(2);
    renewLeases(0);

    assertThat(isHeld()).isTrue();
    assertThat(commitAttempt(createReplacement(3, 4)).getReplacedPieceCounts(0)).isOne();
    assertThat(fixture.getRepairReadCount()).isEqualTo(2);
  }

  @Test
  void expiredAttemptIsObsoleteOnceAnotherHasCommitted() {
    var request = RenewLeasesRequest.newBuilder().addExpiredIndexes(0).build();
    commitAttempt(createFailure().setLeaseExpired(true));
    beginRepair(3);
    assertThat(coordinator.renewLeases(request).getObsolete(0)).isFalse();

    commitAttempt(createReplacement(3, 4));
    assertThat(coordinator.renewLeases(request).getObsolete(0)).isTrue();
  }

  @Test
  void leaseOfADeletedChunkDoesNotDelayTheChunkThatReusesItsIndex() {
    renewLeases(0);
    reuseChunkIndex();
    renewLeases(0);

    assertThat(isHeld()).isFalse();
  }

  private void advanceTime(int durationS) {
    timeNanos += Duration.ofSeconds(durationS).toNanos();
  }

  private void reuseChunkIndex() {
    fixture.deleteFile("a");
    fixture.putFileWithIds("b", 2, 1, 4, 5, 6);
  }

  private void failChecksums(int count) {
    for (int i = 0; i < count; i++) {
      commitAttempt(createFailure().setChecksumMismatch(true));
    }
  }

  private boolean isHeld() {
    return beginRepair(3).getLeaseHeld();
  }

  private void renewLeases(int... chunkIndexes) {
    var request = RenewLeasesRequest.newBuilder().setWorkerId(1);
    for (int chunkIndex : chunkIndexes) {
      request.addChunkIndexes(chunkIndex).addChunkIds(record.getChunkId());
    }
    coordinator.renewLeases(request.build());
  }
}
