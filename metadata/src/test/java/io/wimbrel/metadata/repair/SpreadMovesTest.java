package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.DomainSpread;
import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.shard.SurplusPieces;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ShardReport;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A chunk has five pieces, and max_pieces_per_provider is 2. */
class SpreadMovesTest extends CoordinatorTestBase {
  SpreadMovesTest() {
    super(Map.of("max_pieces_per_provider", 2, "min_upload_pieces", 4));
  }

  @AfterEach
  void checkShard() {
    assertThat(fixture.shard.checkShard().getMismatchSamplesList()).isEmpty();
  }

  @Test
  void movesTheExcessOnceOtherProvidersReturn() {
    assignThreeProviders();
    fixture.updateHosts(status -> status.setOnline(false), 7, 8, 9, 10);
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    assertSpread(5, 0, 1);
    assertNothingWaits();

    fixture.updateHosts(status -> status.setOnline(true), 7, 8, 9, 10);
    assertSpread(2, 1, 1);
    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(0b00111);
    assertThat(commitMove(0, 1, 7) + commitMove(1, 2, 8) + commitMove(2, 3, 9)).isEqualTo(3);
    assertSpread(2, 0, 0);
    assertNothingWaits();
  }

  @Test
  void movesOnlyAsManyPiecesAsOtherProvidersCanTake() {
    assignProvider(1, 1, 2, 3, 4, 5, 6);
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    fixture.updateHosts(status -> status.setFull(true), 1, 2, 3, 4, 5, 6);
    assignProvider(2, 7);

    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(0b00001);
    assertThat(commitMove(0, 1, 7)).isEqualTo(1);
    assertNothingWaits();
    assertThat(fixture.getRepairReadCount()).isOne();
  }

  @Test
  void rejectsMovesThatDoNotImproveTheSpread() {
    assignThreeProviders();
    assignProvider(2, 11);
    fixture.putFile("a", 1, 1, 2, 3, 7, 8);
    assertThat(commitMove(2, 3, 6)).isZero();
    assertThat(commitMove(2, 3, 11)).isZero();
    assertThat(commitMove(2, 3, 9)).isEqualTo(1);
  }

  @Test
  void misplacedChunkWaitsBehindLessHealthyOnes() {
    assignThreeProviders();
    fixture.putFile("misplaced", 1, 1, 2, 3, 4, 5);
    fixture.putFile("spread", 1, 1, 2, 7, 8, 9);
    fixture.putFile("degraded", 1, 1, 2, 7, 9);
    assertThat(pollShard(10).getRefill().getChunkIndexesList()).containsExactly(2, 0);
  }

  @Test
  void chunkAtRiskMovesNoPiece() {
    assignThreeProviders();
    fixture.putFile("a", 1, 1, 2, 3, 4);
    fixture.updateHosts(status -> status.setOnline(false), 4);
    assertThat(beginRepair(3).getDrainingMask()).isZero();
  }

  @Test
  void returnedPieceCausesNoMove() {
    assignThreeProviders();
    fixture.putFile("a", 1, 1, 2, 7, 8, 9);
    fixture.updateHosts(status -> status.setOnline(false), 1);
    assertThat(commitMove(5, 0, 3)).isEqualTo(1);
    fixture.updateHosts(status -> status.setOnline(true), 1);
    assertNothingWaits();
  }

  @Test
  void locationOnALostProviderDoesNotHideAMisplacedChunk() {
    repairWithoutThirdProvider();
    assignProvider(4, 11);
    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(0b00001);
    assertThat(commitMove(0, 1, 11)).isEqualTo(1);
    assertNothingWaits();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void releasesTheExcessWhenTheProviderReturns(boolean secondHostOnline, int releasedIndex) {
    repairWithoutThirdProvider();
    fixture.updateHosts(status -> status.setOnline(true), 9, 10);
    fixture.updateHosts(status -> status.setOnline(secondHostOnline), 2);
    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(1L << releasedIndex);
    assertThat(commitMove(releasedIndex, releasedIndex + 1, 0)).isEqualTo(1);
    assertNothingWaits();
  }

  @Test
  void collectionReleasesNoPieceThatTheSpreadNeeds() {
    repairWithoutThirdProvider();
    fixture.updateHosts(status -> status.setOnline(true).setFull(true), 9, 10);
    var surplus = new SurplusPieces(fixture.shard, fixture.config);
    assertThat(surplus.releasePieces(9, new int[] {0}).join()).isZero();
    assertThat(surplus.releasePieces(1, new int[] {0}).join()).isOne();
  }

  @Test
  void findsChunksStoredBeforeProvidersWereKnownAcrossARestart() {
    fixture.putFile("a", 1500, 1, 2, 3, 4, 5);
    assignThreeProviders();
    assertThat(fixture.shard.recountProviders()).isTrue();
    reopenShard();
    assertThat(hasStaleCaps()).isTrue();
    while (fixture.shard.recountProviders()) {
      assertNothingWaits();
    }
    reopenShard();

    assertSpread(2, 1500, 1500);
    assertThat(pollShard(0).getWorstChunkCount()).isEqualTo(1500);
  }

  @Test
  void relabellingReadsOnlyTheRecordsOfThatHost() {
    assignThreeProviders();
    fixture.putFile("affected", 3, 1, 2, 7, 8, 10);
    fixture.putFile("unaffected", 50, 1, 2, 7, 8, 9);
    assignProvider(1, 10);
    fixture.shard.recountProviders();

    assertThat(fixture.shard.getReadCounts()).containsEntry("host_event", 3L);
    assertThat(pollShard(100).getRefill().getChunkIndexesList()).containsExactly(0, 1, 2);
  }

  @Test
  void relabellingOfManyHostsThatSpreadsAChunkStartsNoRepair() {
    int[] hostIds = IntStream.rangeClosed(1, 100).toArray();
    assignProvider(1, hostIds);
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    fixture.updateHosts(status -> status.setProviderId(status.getHostId()), hostIds);
    assertNothingWaits();
    fixture.shard.recountProviders();
    assertSpread(2, 0, 0);
    assertNothingWaits();
  }

  @Test
  void moveWithoutTargetIsPostponedAndBlocksNothing() {
    assignThreeProviders();
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    ChunkRecord record = beginRepair(5).getRecord();
    commitAttempt(createFailure().setBlocked(true));

    failRepair(0, record);
    assertNothingWaits();
    assertThat(getSpread().misplacedCount()).isEqualTo(1);

    timeNanos += Duration.ofHours(1).toNanos();
    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(5);
  }

  @Test
  void failedDrainOfAMisplacedChunkIsNotPostponed() {
    assignThreeProviders();
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    fixture.updateHosts(status -> status.setDraining(true), 1);
    failRepair(0, beginRepair(5).getRecord());
    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(0b00111);
  }

  @Test
  void manyFailuresPostponeAllMovesUntilAHostJoins() {
    assignThreeProviders();
    fixture.putFile("a", 2 * SpreadMoves.MAX_FAILURE_COUNT, 1, 2, 3, 4, 5);
    for (int chunkIndex = 0; chunkIndex <= SpreadMoves.MAX_FAILURE_COUNT; chunkIndex++) {
      assertThat(pollShard(0).getReport().getSchedulableMinimum()).isEqualTo(5);
      ChunkRecord record = beginRepair(createBegin(chunkIndex, 5)).getRecord();
      failRepair(chunkIndex, record);
    }
    assertNothingWaits();
    assertThat(commitMove(4, 5, 9)).isEqualTo(1);

    assignProvider(4, 11);
    assertThat(pollShard(0).getWorstChunkCount()).isEqualTo(2L * SpreadMoves.MAX_FAILURE_COUNT);
  }

  @Test
  void drainCopiesThePiecesWithoutWhichAChunkDependsOnOneProvider() {
    concentrateAndDrainOtherProvider();

    BegunRepair repair = beginRepair(5);

    assertThat(RepairTargets.selectIndexes(repair, 5, repair.getLiveMask(), 0)).isEqualTo(0b11);
    var attempt = createFailure();
    attempt.getCommitBuilder().addAllReplacements(RepairTargets.createReleases(repair, 0));
    assertThat(commitAttempt(attempt).getReplacedPieceCounts(0)).isZero();
  }

  @Test
  void collectionReleasesNoDrainingPieceThatTheSpreadNeeds() {
    concentrateAndDrainOtherProvider();

    assertThat(
            new SurplusPieces(fixture.shard, fixture.config).releasePieces(7, new int[] {0}).join())
        .isZero();
  }

  @Test
  void movesPiecesOutOfARegionThatExceedsItsCap() {
    fixture.updateHosts(
        status ->
            status
                .setOnline(true)
                .setBootId(1)
                .setProviderId(status.getHostId())
                .setRegionId(1 + (status.getHostId() - 1) / 4),
        IntStream.rangeClosed(1, 12).toArray());
    fixture.putFile("a", 1, 1, 2, 3, 4, 5);
    reopenShard();

    assertThat(beginRepair(5).getDrainingMask()).isEqualTo(0b00011);
    assertThat(commitMove(0, 1, 9) + commitMove(1, 2, 6)).isEqualTo(2);
    assertNothingWaits();
    assertThat(commitMove(2, 3, 7)).isZero();
  }

  /** Leaves five live pieces at provider 1, and two on draining hosts of a full provider. */
  private void concentrateAndDrainOtherProvider() {
    assignProvider(1, 1, 2, 3, 4, 5, 6);
    assignProvider(2, 7, 8, 9, 10);
    fixture.putFile("a", 1, 7, 8, 1, 2, 3);
    fixture.updateHosts(status -> status.setOnline(false), 7, 8);
    assertThat(commitMove(5, 0, 4) + commitMove(6, 0, 5)).isEqualTo(2);
    fixture.updateHosts(status -> status.setFull(true), 9, 10);
    fixture.updateHosts(status -> status.setOnline(true).setDraining(true), 7, 8);
  }

  private void repairWithoutThirdProvider() {
    assignThreeProviders();
    fixture.putFile("a", 1, 1, 2, 7, 8, 9);
    fixture.updateHosts(status -> status.setOnline(false), 9, 10);
    assertThat(commitMove(5, 0, 3)).isEqualTo(1);
    assertNothingWaits();
  }

  private void assignThreeProviders() {
    assignProvider(1, 1, 2, 3, 4, 5, 6);
    assignProvider(2, 7, 8);
    assignProvider(3, 9, 10);
  }

  private void assignProvider(int providerId, int... hostIds) {
    fixture.updateHosts(
        status -> status.setOnline(true).setBootId(1).setProviderId(providerId), hostIds);
  }

  /** Returns the number of replaced pieces of chunk 0. */
  private int commitMove(int pieceIndex, int sourceHostId, int targetHostId) {
    var attempt = createReplacement(pieceIndex, targetHostId);
    attempt.getCommitBuilder().getReplacementsBuilder(0).setReplacedHostId(sourceHostId);
    return commitAttempt(attempt).getReplacedPieceCounts(0);
  }

  private DomainSpread getSpread() {
    return fixture.shard.callLocked(health -> health.getSpread(DomainLevel.PROVIDER.ordinal()));
  }

  private boolean hasStaleCaps() {
    return fixture.shard.callLocked(HealthView::hasStaleCaps);
  }

  private void assertSpread(int attainableCap, long misplacedCount, long concentratedCount) {
    assertThat(getSpread())
        .extracting(
            DomainSpread::attainableCap,
            DomainSpread::misplacedCount,
            DomainSpread::concentratedCount)
        .containsExactly(attainableCap, misplacedCount, concentratedCount);
    assertThat(hasStaleCaps()).isFalse();
  }

  private void assertNothingWaits() {
    ShardReport report = pollShard(0).getReport();
    assertThat(report.getOverallMinimum()).isEqualTo(Healths.NONE);
    assertThat(report.getSchedulableMinimum()).isEqualTo(Healths.NONE);
    assertThat(report.getBlockedCount()).isZero();
  }
}
