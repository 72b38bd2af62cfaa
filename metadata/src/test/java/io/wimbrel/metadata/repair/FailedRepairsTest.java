package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RepairRetry;
import java.time.Duration;
import java.util.List;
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
  void retryOfADeletedChunkEndsAlthoughItsIndexIsReusedAtEqualHealth() {
    reuseChunkIndex();

    assertThat(retryRepair(createOverdueRetry()).hasRecord()).isFalse();
    assertThat(pollShard(0).getReport().getBlockedCount()).isZero();
    assertThat(beginWithRecord().getRecord().getChunkId()).isEqualTo(2);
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
  void grantedRecordSavesTheReadUntilTheChunkChanges() {
    assertThat(beginWithRecord().getRecordReused()).isTrue();
    assertThat(fixture.getRepairReadCount()).isOne();

    commitAttempt(createReplacement(3, 4));
    fixture.updateHosts(status -> status.setOnline(false), 4);
    assertThat(beginWithRecord().getRecord().getHostIds(3)).isEqualTo(4);
  }

  @Test
  void overdueRetryBlocksHealthierChunksUntilACommit() {
    retryRepair(createOverdueRetry().setReassignable(false));
    assertThat(pollShard(0).getReport().getBlockedMinimum()).isEqualTo(Healths.NONE);
    retryRepair(createOverdueRetry());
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
  void claimDelaysAnotherGrantUntilItEndsOrExpires() {
    assertThat(isClaimed()).as("a new leader knows no claims yet").isTrue();
    advanceTime(2);
    renewClaims(0);
    assertThat(isClaimed()).isTrue();
    assertThat(fixture.getRepairReadCount()).isOne();
    renewClaims();
    assertThat(isClaimed()).isFalse();

    renewClaims(0);
    advanceTime(4);
    assertThat(isClaimed()).isFalse();
  }

  @Test
  void claimOfADeletedChunkDoesNotDelayTheChunkThatReusesItsIndex() {
    advanceTime(2);
    renewClaims(0);
    reuseChunkIndex();
    renewClaims(0);
    assertThat(isClaimed()).isFalse();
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

  private RepairRetry.Builder createOverdueRetry() {
    return RepairRetry.newBuilder().setRecord(record).setReassignable(true);
  }

  private BegunRepair beginWithRecord() {
    return beginRepair(createBegin(0, 3).putGrantedRecords(0, record));
  }

  private boolean isClaimed() {
    return beginRepair(createBegin(0, 3).setWorkerId(2)).getClaimed();
  }

  private void renewClaims(Integer... chunkIndexes) {
    coordinator.beginRepairs(
        BeginRepairsRequest.newBuilder()
            .setWorkerId(1)
            .setClaims(ChunkIndexes.newBuilder().addAllChunkIndexes(List.of(chunkIndexes)))
            .build(),
        RefusingHosts.NONE);
  }
}
