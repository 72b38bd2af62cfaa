package io.wimbrel.metadata.repair;

import static io.wimbrel.health.RepairSchedule.MOVE_RANK;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.balance.Rebalancer;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostBalance.Role;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Chunks have five pieces, of which two rebuild them. The hosts 1 to 5 of provider 1 have no free
 * byte, and should hold 60% of the chunks each. Provider 2 has the targets 6 to 10, and a cap of 2.
 */
class RebalancerTest extends CoordinatorTestBase {
  private static final int[] SOURCE_IDS = {1, 2, 3, 4, 5};
  private static final int[] TARGET_IDS = {6, 7, 8, 9, 10};

  private Rebalancer rebalancer;

  RebalancerTest() {
    super(Map.of("max_pieces_per_provider", 2));
  }

  @BeforeEach
  void assignRoles() {
    fixture.updateHosts(status -> status.setProviderId(1).setFull(true), SOURCE_IDS);
    fixture.updateHosts(status -> status.setOnline(true).setBootId(1).setProviderId(2), TARGET_IDS);
    setBalance(Role.SOURCE, 3, SOURCE_IDS);
    setBalance(Role.TARGET, 2, TARGET_IDS);
    fixture.shard.recountProviders();
    rebalancer = new Rebalancer(fixture.shard, fixture.config, () -> timeNanos);
  }

  @AfterEach
  void checkShard() {
    assertThat(fixture.shard.checkShard().getMismatchSamplesList()).isEmpty();
  }

  @Test
  void movesExactlyTheExcessOfAProviderWithoutAFreeByte() {
    fixture.putFile("a", 1000, SOURCE_IDS);
    assertThat(countDependentChunks()).isEqualTo(1000);

    int movedCount = 0;
    for (int step = 0; step < 100; step++) {
      runStep();
      assertThat(listRequestedChunks(1000)).hasSizeLessThanOrEqualTo(Rebalancer.MAX_REQUEST_COUNT);
      for (int chunkIndex : listRequestedChunks(1000)) {
        movedCount += commitMoves(chunkIndex, getRequestedMoves(chunkIndex), 6);
      }
    }

    assertThat(movedCount).isEqualTo(2000);
    assertThat(countDependentChunks()).isZero();
    assertThat(countRecordReads()).isEqualTo(1000);
    assertNothingWaits();
  }

  @Test
  void endsADependenceAsSoonAsOneOtherHostHasSpace() {
    setBalance(Role.NONE, 0, SOURCE_IDS);
    setBalance(Role.NONE, 0, TARGET_IDS);
    fixture.updateHosts(status -> status.setFull(true), TARGET_IDS);
    fixture.putFile("free-target", 1, 1, 2, 3, 4, 6);
    fixture.putFileWithIds("holder", 100, 1, 1, 2, 3, 4, 7);
    IntStream.range(0, 10).forEach(_ -> runStep());
    assertNothingWaits();
    assertThat(countRecordReads()).isZero();

    fixture.updateHosts(status -> status.setFull(false), 7);
    runStep();

    assertThat(listRequestedChunks(2)).containsExactly(0);
    assertThat(commitMoves(0, beginRepair(MOVE_RANK).getDrainingMask(), 7)).isOne();
    assertThat(countDependentChunks()).isOne();
    assertNothingWaits();
  }

  @Test
  void grantsTheRequestedPiecesAsAnOrdinaryRepair() {
    fixture.putFile("a", 5, SOURCE_IDS);
    runStep();

    assertThat(pollShard(10).getRefill().getHealthsList()).containsOnly(MOVE_RANK);
    assertThat(beginRepair(MOVE_RANK).getDrainingMask()).isEqualTo(0b11);
  }

  @Test
  void drainPrecedesEarlierRequestsInEveryShard() {
    fixture.putFile("a", 5, SOURCE_IDS);
    runStep();
    assertThat(listRequestedChunks(5)).hasSize(5);
    fixture.putFileWithIds("drained", 100, 1, 1, 2, 3, 6, 7);

    fixture.updateHosts(status -> status.setDraining(true), 7);

    PollShardResponse response = pollShard(1);
    assertThat(response.getRefill().getChunkIndexesList()).containsExactly(5);
    assertThat(response.getReport().getSchedulableMinimum())
        .isGreaterThan(fixture.config.totalPieces());
  }

  @Test
  void requestsNothingUntilTheWaitingRepairsAreQueued() {
    fixture.putFile("a", 5, SOURCE_IDS);
    fixture.putFileWithIds("degraded", 100, 1, 6, 7, 8);
    runStep();
    assertThat(listRequestedChunks(6)).isEmpty();

    assertThat(pollShard(10).getRefill().getChunkIndexesList()).containsExactly(5);
    runStep();
    assertThat(listRequestedChunks(6)).isNotEmpty().doesNotContain(5);
  }

  @Test
  void rejectsMovesBeyondTheCapOrBackToASource() {
    fixture.putFile("a", 1, 1, 2, 3, 6, 7);
    fixture.updateHosts(status -> status.setFull(false), SOURCE_IDS);

    assertThat(commitMoves(0, 0b00001, 8)).isZero();
    assertThat(commitMoves(0, 0b00001, 4)).isZero();
    assertThat(commitMoves(0, 0b01000, 4)).isZero();
  }

  @Test
  void rejectsAMoveThatMakesAChunkDependOnOneProvider() {
    setBalance(Role.TARGET, 4, TARGET_IDS);
    fixture.putFile("a", 1, 1, 2, 3, 6, 7);

    assertThat(commitMoves(0, 0b00111, 8)).isOne();
  }

  @Test
  void readsRecordsLessAndLessOftenWhileNoPieceCanMove() {
    setBalance(Role.NONE, 2, 8, 9, 10);
    fixture.putFile("a", 10, 1, 2, 3, 6, 7);

    IntStream.range(0, 3600).forEach(_ -> runStep());

    assertNothingWaits();
    assertThat(countRecordReads()).isBetween(10L, 120L);
  }

  @Test
  void withdrawsRequestsThatLoseTheirTargetsAndKeepsADrain() {
    fixture.putFile("a", 5, SOURCE_IDS);
    runStep();
    fixture.updateHosts(status -> status.setOnline(false), TARGET_IDS);
    runStep();
    assertNothingWaits();

    fixture.updateHosts(status -> status.setOnline(true), TARGET_IDS);
    IntStream.range(0, 10).forEach(_ -> runStep());
    assertThat(listRequestedChunks(5)).hasSize(5);
    fixture.updateHosts(status -> status.setDraining(true), 5);
    setBalance(Role.NONE, 3, SOURCE_IDS);
    runStep();
    assertThat(listRequestedChunks(5)).isEmpty();
    assertThat(pollShard(0).getWorstChunkCount()).isEqualTo(5);
  }

  @Test
  void failedMoveIsWithdrawnAndBlocksNothing() {
    fixture.putFile("a", 5, SOURCE_IDS);
    runStep();

    failRepair(0, beginRepair(MOVE_RANK).getRecord());

    assertThat(listRequestedChunks(5)).containsExactly(1, 2, 3, 4);
    assertThat(pollShard(0).getReport().getBlockedCount()).isZero();
  }

  @Test
  void requestsDoNotOutliveTheLeader() {
    fixture.putFile("a", 5, SOURCE_IDS);
    runStep();
    assertThat(listRequestedChunks(5)).hasSize(5);

    reopenShard();

    assertNothingWaits();
  }

  private void setBalance(Role role, int providerCap, int... hostIds) {
    var balance = HostBalance.newBuilder().setRole(role).setProviderCap(providerCap);
    fixture.updateHosts(status -> status.setBalance(balance.setPieceShare(0.5999f)), hostIds);
  }

  private void runStep() {
    timeNanos += Duration.ofSeconds(1).toNanos();
    rebalancer.runStep();
  }

  private long getRequestedMoves(int chunkIndex) {
    return fixture.shard.updateSchedule(health -> health.getRequestedMoves(chunkIndex));
  }

  private int[] listRequestedChunks(int chunkCount) {
    return IntStream.range(0, chunkCount).filter(index -> getRequestedMoves(index) != 0).toArray();
  }

  /** Moves the pieces to consecutive hosts, and returns the count that the shard accepted. */
  private int commitMoves(int chunkIndex, long pieceMask, int firstHostId) {
    ChunkRecord record =
        fixture.shard.readChunks(ReadPurpose.FSCK, new int[] {chunkIndex}).getFirst();
    var commit =
        RepairCommit.newBuilder()
            .setChunkIndex(chunkIndex)
            .setChunkId(record.getChunkId())
            .setEpoch(fixture.shard.getWriteEpoch());
    for (int pieceIndex : PieceMasks.toIndexes(pieceMask)) {
      int hostId = firstHostId + commit.getReplacementsCount();
      commit
          .addReplacementsBuilder()
          .setReplacedHostId(record.getHostIds(pieceIndex))
          .getPieceBuilder()
          .setPieceIndex(pieceIndex)
          .setHostId(hostId)
          .setBootId(1);
    }
    return fixture
        .shard
        .commitRepairs(List.of(commit.build()))
        .join()
        .getFirst()
        .replacedPieceCount();
  }

  private long countRecordReads() {
    return fixture.shard.getReadCounts().getOrDefault("maintenance", 0L);
  }

  private long countDependentChunks() {
    return fixture.shard.callLocked(
        health -> health.getSpread(DomainLevel.PROVIDER.ordinal()).dependentCount());
  }

  private void assertNothingWaits() {
    assertThat(pollShard(0).getReport().getOverallMinimum()).isEqualTo(Healths.NONE);
  }
}
