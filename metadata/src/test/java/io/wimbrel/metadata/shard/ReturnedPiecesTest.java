package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.repair.RefusingHosts;
import io.wimbrel.metadata.repair.RepairCoordinator;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One 2-of-6 chunk, uploaded to hosts 1 to 6. Its record can hold 8 locations. */
class ReturnedPiecesTest extends ShardFixture {
  private static final int TOTAL_PIECES = 6;

  private RepairCoordinator coordinator;
  private long timeNanos;

  @BeforeEach
  void storeChunk() {
    coordinator =
        new RepairCoordinator(
            shard.replica, TestShard.CONFIG, () -> timeNanos, new AlertRegistry(), (_, _, _) -> {});
    shard.putChunk("a", 1, 2, 3, 4, 5, 6);
  }

  @Test
  void countsReturnedPiecesWithoutReadingARecord() {
    shard.setOnline(false, 1, 2);
    repairChunk(7, 8);
    Map<String, Long> readCounts = shard.replica.getReadCounts();

    shard.setOnline(true, 1, 2);
    shard.setOnline(false, 3, 4);

    assertThat(shard.replica.getReadCounts()).isEqualTo(readCounts);
    assertThat(shard.getHealth("a")).isEqualTo(TOTAL_PIECES);
  }

  @Test
  void listsFilesAndSubscribersWithSurplusAtFullHealth() {
    createSurplus();
    var request = WorstFilesRequest.newBuilder().setMaxHealth(TOTAL_PIECES).setMaxEntries(10);
    var queries = new HealthQueries(shard.stateMachine);

    assertThat(queries.listWorstFiles(request.build()).getEntriesList()).hasSize(1);
    assertThat(queries.listWorstFiles(request.setSubscribersOnly(true).build()).getEntriesList())
        .hasSize(1);
  }

  @Test
  void reportsSurplusApartFromHealthAndCountsItInImpact() {
    createSurplus();
    var request = ImpactRequest.newBuilder().addHostIds(1).addHostIds(3).addHostIds(8).build();

    assertThat(shard.getHealth("a")).isEqualTo(TOTAL_PIECES);
    assertThat(shard.getStatus().getHealthHistogramList())
        .containsExactly(0L, 0L, 0L, 0L, 0L, 0L, 1L);
    assertThat(shard.getStatus().getSurplusPieces()).isEqualTo(2);
    assertThat(new HealthQueries(shard.stateMachine).computeImpact(request).getHealthHistogram(5))
        .isOne();
  }

  @Test
  void reusesTheIndexOfTheLongestAbsenceWhenTheRecordIsFull() {
    createSurplus();
    shard.setOnline(false, 5);
    shard.setOnline(false, 3, 7);

    repairChunk(9);

    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 3, 4, 9, 6, 7, 8);
  }

  @Test
  void reusesTheIndexOfAHostAfterTheReturnTimeout() {
    shard.setOnline(false, 1);
    timeNanos += TimeUnit.SECONDS.toNanos(TestShard.CONFIG.hostReturnTimeoutS());
    shard.setOnline(false, 2);

    repairChunk(7, 8);

    assertThat(shard.getHostIds("a")).containsExactly(7, 2, 3, 4, 5, 6, 8);
  }

  @Test
  void reusesTheIndexesOfRemovedOrQuarantinedHostsAndUnreadablePieces() {
    shard.updateHosts(status -> status.setQuarantined(true), 6);
    shard.updateHosts(status -> status.setRemoved(true), 3);
    shard.reportPiece(shard.getFile("a").getChunks(0), 4, false);

    repairChunk(7, 8, 9);

    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 7, 4, 8, 9);
  }

  @Test
  void drainReleasesSurplusAlthoughNoHostCanAcceptAPiece() {
    createSurplus();
    shard.setOnline(false, 9, 10, 11, 12);
    shard.updateHosts(status -> status.setDraining(true), 3);

    assertThat(repairChunk().getHealths(0)).isEqualTo(Healths.NONE);
    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 0, 4, 5, 6, 7, 8);
  }

  @Test
  void drainMovesOnlyThePiecesThatSurplusDoesNotCover() {
    createSurplus();
    shard.updateHosts(status -> status.setDraining(true), 3, 4, 5);

    assertThat(repairChunk(9).getHealths(0)).isEqualTo(Healths.NONE);
    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 9, 0, 0, 6, 7, 8);
  }

  @Test
  void drainCopiesAPieceWhileTheReturnedHostsAreUnchecked() {
    createSurplus();
    shard.replica.setHostVerifier(status -> status.getHostId() > 2);
    shard.updateHosts(status -> status.setDraining(true), 3);

    assertThat(repairChunk(9).getHealths(0)).isEqualTo(Healths.NONE);

    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 9, 4, 5, 6, 7, 8);
  }

  @Test
  void racingReleasesLeaveTotalPiecesLive() {
    createSurplus();
    shard.setOnline(false, 8);
    var record = shard.getFile("a").getChunks(0).getRecord();

    shard.commitRepair(
        createCommit().addAllReplacements(RepairTargets.createReleases(record, 0b0011, 0)));
    shard.commitRepair(
        createCommit().addAllReplacements(RepairTargets.createReleases(record, 0b1100, 0)));

    assertThat(shard.getHostIds("a")).containsExactly(0, 2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void releaseDoesNotRelyOnDrainingHosts() {
    createSurplus();
    shard.updateHosts(status -> status.setDraining(true), 8);
    var surplus = new SurplusPieces(shard.replica, shard.stateMachine.getConfig());

    assertThat(surplus.releasePieces(3, new int[] {0}).join()).isOne();
    assertThat(surplus.releasePieces(4, new int[] {0}).join()).isZero();
    assertThat(shard.getStatus().getRepairedChunks()).isOne();
  }

  @Test
  void releaseDoesNotRelyOnUncheckedPieces() {
    createSurplus();
    var record = shard.getFile("a").getChunks(0).getRecord();

    shard.commitRepair(
        createCommit().addAllReplacements(RepairTargets.createReleases(record, 0b1100, 0b0001)));

    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 0, 4, 5, 6, 7, 8);
  }

  @Test
  void rejectsIndexBeyondTheBound() {
    assertThat(commitPiece(8)).isZero();
    assertThat(commitPiece(7)).isOne();
  }

  @Test
  void addsIndexesToExistingChunksOnlyAfterTheFeatureLevelRises() {
    shard.close();
    shard = TestShard.createLeader(directory.resolve("level-1"), FeatureLevels.LEVEL_1);
    storeChunk();
    shard.setOnline(false, 1);
    assertThat(commitPiece(6)).isZero();
    repairChunk(7);

    shard.clusterFeatureLevel = FeatureLevels.LEVEL_2;
    shard.setOnline(false, 2);
    repairChunk(8);

    assertThat(shard.getHostIds("a")).containsExactly(7, 2, 3, 4, 5, 6, 8);
    try (var follower = new TestShard(directory.resolve("follower"))) {
      follower.replayLog(shard);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  @Test
  void adoptsOnARecordedHostOnlyFromLevel3AndKeepsItsLivePiece() {
    shard.close();
    shard = TestShard.createLeader(directory.resolve("level-2"), FeatureLevels.LEVEL_2);
    storeChunk();
    shard.reportPiece(shard.getFile("a").getChunks(0), 0, false);
    adoptPiece(6, 1);
    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 3, 4, 5, 6);

    shard.clusterFeatureLevel = FeatureLevels.LEVEL_3;
    shard.setOnline(false, 12);
    adoptPiece(6, 1);
    adoptPiece(7, 2);
    assertThat(shard.getHostIds("a")).containsExactly(0, 2, 3, 4, 5, 6, 1);
    assertThat(shard.getHealth("a")).isEqualTo(TOTAL_PIECES);
  }

  private void adoptPiece(int pieceIndex, int hostId) {
    RepairCommit.Builder commit = createCommit().setAdoption(true);
    commit.addReplacementsBuilder().setPiece(shard.createPiece(pieceIndex, hostId));
    shard.commitRepair(commit);
  }

  private void createSurplus() {
    shard.setOnline(false, 1, 2);
    repairChunk(7, 8);
    shard.setOnline(true, 1, 2);
  }

  private int commitPiece(int pieceIndex) {
    RepairCommit.Builder commit = createCommit();
    commit.addReplacementsBuilder().setPiece(shard.createPiece(pieceIndex, TestShard.HOST_COUNT));
    return shard.commitRepair(commit).replacedPieceCount();
  }

  private RepairCommit.Builder createCommit() {
    return RepairCommit.newBuilder().setChunkId(1).setEpoch(shard.replica.getWriteEpoch());
  }

  /** Acts as a worker that must store exactly one piece on each of targetHostIds. */
  private CommitRepairsResponse repairChunk(int... targetHostIds) {
    var request =
        BeginRepairsRequest.newBuilder().addChunkIndexes(0).addGrantedHealths(TOTAL_PIECES);
    BegunRepair repair =
        coordinator.beginRepairs(request.build(), RefusingHosts.NONE).getRepairs(0);
    assertThat(repair.hasRecord()).isTrue();
    long targetMask = RepairTargets.selectIndexes(repair, TOTAL_PIECES, repair.getLiveMask(), 0);
    int[] indexes = PieceMasks.toIndexes(targetMask);
    assertThat(indexes).hasSameSizeAs(targetHostIds);
    RepairCommit.Builder commit = createCommit();
    for (int i = 0; i < indexes.length; i++) {
      commit
          .addReplacementsBuilder()
          .setPiece(shard.createPiece(indexes[i], targetHostIds[i]))
          .setReplacedHostId(new ChunkLocations(repair.getRecord()).getHostId(indexes[i]));
    }
    commit.addAllReplacements(RepairTargets.createReleases(repair, targetMask));
    var attempt = AttemptReport.newBuilder().setCommit(commit);
    return coordinator
        .commitRepairs(CommitRepairsRequest.newBuilder().addAttempts(attempt).build())
        .join();
  }
}
