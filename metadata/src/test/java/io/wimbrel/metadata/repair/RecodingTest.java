package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.recode.Recoder;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RecodingStatus;
import io.wimbrel.protocol.v1.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RecodingTest extends CoordinatorTestBase {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int HOST_COUNT = 40;
  private static final int[] OLD_HOST_IDS = IntStream.rangeClosed(1, 30).toArray();
  private static final long NEW_CHUNK_ID = 1_000_000;

  enum Conflict {
    DELETED,
    OVERWRITTEN,
    PIECE_MARKED,
    PIECE_UNCONFIRMED,
    TARGET_OFFLINE,
    TARGET_RESTARTED,
    EPOCH_FENCED
  }

  private String target = "product_matrix";
  private int freePercent = 50;
  private int fullHostCount;
  private long hostBytes = 1L << 40;

  RecodingTest() {
    super(ConfigFiles.createErasureOverrides(10, 30, 20, 27));
  }

  @BeforeEach
  void addHosts() {
    fixture.updateHosts(
        status -> status.setOnline(true).setBootId(1),
        IntStream.rangeClosed(1, HOST_COUNT).toArray());
  }

  @AfterEach
  void checkShard() {
    assertThat(fixture.shard.checkShard().getMismatchSamplesList()).isEmpty();
  }

  @Test
  void replacesOnlyChunksThatTheCodeAppliesToAndCountsNoRepairRead() {
    putLargeChunks(1);
    fixture.putFileWithIds("small", 500, 1, OLD_HOST_IDS);
    assertThat(computeStatus().getRemainingBytes()).isEqualTo(CHUNK_BYTES);

    MarkedChunks refill = fetchRefill();
    assertThat(refill.getChunkIndexesList()).containsExactly(0);
    assertThat(refill.getHealthsList()).containsExactly(Healths.RECODING);
    BegunRepair begun = beginRepair(Healths.RECODING);
    assertThat(begun.getRecodingTarget()).isEqualTo(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    AttemptReport.Builder attempt = createRecoding(0, begun.getRecord());

    assertThat(commitAttempt(attempt).getReplacedPieceCounts(0)).isEqualTo(30);
    assertThat(commitAttempt(attempt).getReplacedPieceCounts(0)).isZero();
    assertThat(readRecord().getChunkId()).isEqualTo(NEW_CHUNK_ID);
    assertThat(computeStatus()).isEqualTo(RecodingStatus.newBuilder().setRecodedChunks(1).build());
    assertThat(fixture.getRepairReadCount()).isZero();
    fixture.updateHosts(status -> status.setOnline(false), 1, 2, 40);
    assertThat(fixture.shard.<Integer>callLocked(health -> health.getChunkHealth(0))).isEqualTo(29);
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheRecordAfterAConflict(Conflict conflict) {
    putLargeChunks(1);
    fetchRefill();
    AttemptReport.Builder attempt = createRecoding(0, beginRepair(Healths.RECODING).getRecord());
    switch (conflict) {
      case DELETED -> fixture.deleteFile("large");
      case OVERWRITTEN -> {
        fixture.deleteFile("large");
        fixture.putChunks("large", 2, 1, CHUNK_BYTES, OLD_HOST_IDS);
      }
      case PIECE_MARKED ->
          fixture
              .shard
              .reportPieces(List.of(PieceReport.newBuilder().setChunkId(1).setHostId(1).build()))
              .join();
      case PIECE_UNCONFIRMED ->
          attempt.getCommitBuilder().getRecodingBuilder().getNewChunkBuilder().removePieces(29);
      case TARGET_OFFLINE -> fixture.updateHosts(status -> status.setOnline(false), 40);
      case TARGET_RESTARTED -> fixture.updateHosts(status -> status.setBootId(2), 40);
      case EPOCH_FENCED ->
          fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    }
    ChunkRecord expectedRecord = readRecord();

    assertThat(commitAttempt(attempt).getReplacedPieceCounts(0)).isZero();
    assertThat(readRecord()).isEqualTo(expectedRecord);
  }

  @Test
  void repairOvertakesARunningRecodingAndDoesNotApplyToItsCopy() {
    putLargeChunks(2);
    runStep();
    pollShard(1);
    ChunkRecord record = beginRepair(Healths.RECODING).getRecord();

    fixture.updateHosts(status -> status.setOnline(false), 1, 2, 3);
    assertThat(pollShard(10).getRefill().getHealthsList()).containsExactly(27, 27);
    assertThat(beginRepair(27).getRecord()).isEqualTo(record);
    assertThat(pollShard(10).getRefill().getChunkIndexesList()).containsExactly(1);
    assertThat(beginRepair(createBegin(1, Healths.RECODING)).hasRecord()).isFalse();

    assertThat(commitAttempt(createRecoding(0, record)).getHealths(0)).isEqualTo(Healths.NONE);
    AttemptReport.Builder repair = createReplacement(0, 4);
    repair.getCommitBuilder().getReplacementsBuilder(0).setReplacedHostId(1);
    assertThat(commitAttempt(repair).getReplacedPieceCounts(0)).isZero();
  }

  @Test
  void offersEvictedChunksAgainAtOnceAndFailedOnesInTheNextPass() {
    putLargeChunks(3);
    MarkedChunks refill = fetchRefill();
    beginRepair(Healths.RECODING);
    poll.addAllReleasedMarkIds(refill.getMarkIdsList().subList(0, 2));
    assertThat(fetchRefill().getChunkIndexesList()).containsExactly(1);

    timeNanos += TimeUnit.SECONDS.toNanos(9);
    pollShard(0);
    timeNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(fetchRefill().getChunkIndexesList()).containsExactly(0);

    poll.setTerm(2);
    assertThat(fetchRefill().getChunkIndexesList()).containsExactlyInAnyOrder(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 50, 0, ''",
    "product_matrix, 19, 0, less than 20%",
    "product_matrix, 50, 11, but there are 29"
  })
  void withdrawsQueuedChunksWhenStoppedOrLowOnSpace(
      String newTarget, int newFreePercent, int newFullHostCount, String expectedReason) {
    putLargeChunks(2);
    runStep();
    poll.setQueued(pollShard(1).getRefill());
    assertThat(pollShard(0).getChanged().getMarkIdsList()).isEmpty();

    target = newTarget;
    freePercent = newFreePercent;
    fullHostCount = newFullHostCount;
    runStep();

    PollShardResponse response = pollShard(10);
    assertThat(response.getChanged().getHealthsList()).containsExactly(Healths.NONE);
    assertThat(response.getRefill().getMarkIdsList()).isEmpty();
    assertThat(beginRepair(Healths.RECODING).hasRecord()).isFalse();
    assertThat(computeStatus().getPauseReason()).contains(expectedReason);
  }

  @Test
  void reservesSpaceUntilTheHostsHaveReportedIt() {
    putLargeChunks(100);
    // The 30% that the hosts can spare hold 6 full chunks for each shard.
    hostBytes = 15L * fixture.config.shardCount() * fixture.config.pieceBytes();
    runStep();
    assertThat(recodeRefill()).isEqualTo(6);
    assertThat(recodeRefill()).isZero();
    assertThat(recodeRefill()).isZero();

    timeNanos += TimeUnit.SECONDS.toNanos(20);
    freePercent = 21;
    assertThat(recodeRefill()).isEqualTo(1);
  }

  @Test
  void pausesAfterConsecutiveFailuresAndThenContinues() {
    putLargeChunks(1000);
    for (int chunkIndex :
        fetchRefill().getChunkIndexesList().subList(0, Recoder.MAX_FAILURE_COUNT)) {
      AttemptReport.Builder attempt =
          createRecoding(
              chunkIndex, beginRepair(createBegin(chunkIndex, Healths.RECODING)).getRecord());
      attempt.getCommitBuilder().getRecodingBuilder().clearNewChunk();
      commitAttempt(attempt);
    }
    assertThat(fetchRefill().getMarkIdsList()).isEmpty();
    assertThat(computeStatus().getPauseReason()).contains("attempts failed");

    timeNanos += TimeUnit.SECONDS.toNanos(10);
    assertThat(fetchRefill().getChunkIndexesList()).contains(999);
  }

  @Test
  void readsThreeRecordsPerChunkAndContinuesAfterARestart() {
    int chunkCount = Recoder.MAX_SAMPLE_COUNT + 100;
    putLargeChunks(chunkCount);
    assertThat(computeStatus())
        .extracting(RecodingStatus::getRemainingChunks, RecodingStatus::getEstimated)
        .containsExactly((long) chunkCount, true);
    assertThat(recodeRefill()).isEqualTo(Recoder.MAX_CANDIDATE_COUNT);

    reopenShard();
    int recodedCount = 0;
    for (int count = recodeRefill(); count > 0; count = recodeRefill()) {
      recodedCount += count;
    }
    assertThat(recodedCount).isEqualTo(chunkCount - Recoder.MAX_CANDIDATE_COUNT);
    assertThat(fixture.shard.getReadCounts().get("recoding"))
        .isBetween(3L * recodedCount, 3L * recodedCount + 10);

    // A sample cannot show that no chunk remains.
    assertThat(computeStatus().getEstimated()).isTrue();
    timeNanos += TimeUnit.SECONDS.toNanos(5);
    IntStream.range(0, 4).forEach(_ -> runStep());
    assertThat(computeStatus())
        .isEqualTo(RecodingStatus.newBuilder().setRecodedChunks(chunkCount).build());
  }

  /** Returns the number of chunks that one refill had. */
  private int recodeRefill() {
    MarkedChunks refill = fetchRefill();
    for (int chunkIndex : refill.getChunkIndexesList()) {
      commitAttempt(
          createRecoding(
              chunkIndex, beginRepair(createBegin(chunkIndex, Healths.RECODING)).getRecord()));
    }
    poll.addAllReleasedMarkIds(refill.getMarkIdsList());
    return refill.getMarkIdsCount();
  }

  private void putLargeChunks(int chunkCount) {
    fixture.putChunks("large", 1, chunkCount, CHUNK_BYTES, OLD_HOST_IDS);
  }

  private MarkedChunks fetchRefill() {
    runStep();
    return pollShard(1000).getRefill();
  }

  private void runStep() {
    var update =
        ClusterUpdate.newBuilder().setSettings(Settings.newBuilder().setRecodingTarget(target));
    for (int hostId = 1; hostId <= HOST_COUNT; hostId++) {
      long freeBytes = hostBytes / 100 * (hostId <= fullHostCount ? 9 : freePercent);
      update.addHosts(
          HostRecord.newBuilder()
              .setStatus(fixture.shard.getHostTable().getStatus(hostId))
              .setFreeBytes(freeBytes)
              .setTrashBytes(hostBytes - freeBytes));
    }
    coordinator.getRecoder().runStep(ClusterSnapshot.EMPTY.applyUpdate(update.build()));
  }

  private RecodingStatus computeStatus() {
    return coordinator.getRecoder().computeStatus(ErasureCodeName.PRODUCT_MATRIX);
  }

  private ChunkRecord readRecord() {
    return fixture.shard.readChunks(ReadPurpose.FSCK, new int[] {0}).getFirst();
  }

  /** The copy has its pieces on hosts 11 to 40. */
  private AttemptReport.Builder createRecoding(int chunkIndex, ChunkRecord record) {
    var copy =
        NewChunk.newBuilder()
            .setChunkId(NEW_CHUNK_ID + chunkIndex)
            .setLength(record.getLength())
            .setEpoch(fixture.shard.getWriteEpoch())
            .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
            .setWrappedKey(ByteString.copyFrom(new byte[40]));
    IntStream.range(0, 30)
        .forEach(index ->
            copy.addPiecesBuilder().setPieceIndex(index).setHostId(11 + index).setBootId(1));
    var attempt = AttemptReport.newBuilder();
    attempt
        .getCommitBuilder()
        .setChunkIndex(chunkIndex)
        .setChunkId(record.getChunkId())
        .getRecodingBuilder()
        .setOldRecord(record)
        .setNewChunk(copy);
    return attempt;
  }
}
