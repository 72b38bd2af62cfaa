package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.link.DiskLoad;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import io.wimbrel.transfer.RepairResult.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProductMatrixTransferTest {
  private static final int PIECE_BYTES = 9 * 64 * 1024;
  private static final byte[] PLAINTEXT = TransferFixture.createPlaintext(10 * PIECE_BYTES);

  @AutoClose private final TransferFixture fixture = new TransferFixture(60);
  private ChunkRecord record;

  @BeforeEach
  void writeChunk() {
    fixture.transfers.setFeatureLevel(FeatureLevels.LEVEL_4);
    fixture.hosts.load = new LinkLoad(0, 1_000_000);
    record = fixture.writeChunk(PLAINTEXT);
  }

  @Test
  void onlyLargeChunksAtLevel4UseTheCode() {
    assertThat(record.getCode()).isEqualTo(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    assertThat(fixture.writeChunk(new byte[10 * 65_536 - 1]).getCode())
        .isEqualTo(ChunkCode.CHUNK_CODE_REED_SOLOMON);

    fixture.transfers.setFeatureLevel(FeatureLevels.LEVEL_3);

    assertThat(fixture.writeChunk(PLAINTEXT).getCode())
        .isEqualTo(ChunkCode.CHUNK_CODE_REED_SOLOMON);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void chunkAtRiskBecomesSafeFromSubBlocks(int count) {
    fixture.takeOffline(record, 0, 10 + count);

    RepairResult result = repairChunk();

    assertThat(listBuiltIndexes(result))
        .containsExactlyElementsOf(IntStream.range(40, 40 + count).boxed().toList());
    assertDownloadedPieces(count * (19 - count) / 9.0);
    fixture.takeOffline(record, 0, 20 + count);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @Test
  void secondEmergencyUsesSparePiecesAsSources() {
    requireSurveys();
    fixture.takeOffline(record, 0, 12);
    repairChunk();
    fixture.takeOffline(record, 12, 14);

    assertThat(listBuiltIndexes(repairChunk())).containsExactly(42, 43);

    fixture.takeOffline(record, 14, 24);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRUPT", "MISSING", "TRUNCATED"})
  void repairReusesSubBlocksAfterBadSourcesAndReplacesThemToo(Fault fault) {
    fixture.takeOffline(record, 0, 11);
    fixture.injectFault(record, 11, 13, fault);
    preferSources(11, 13);

    RepairResult result = repairChunk();

    assertThat(result.commit().getReportsList())
        .extracting(PieceReport::getPieceIndex)
        .containsExactlyInAnyOrder(11, 12);
    assertThat(listBuiltIndexes(result)).containsExactly(40, 41, 42);
    assertThat(getDownloadedPieces()).isLessThan(3 * 16 / 9.0 + 1);
  }

  @Test
  void repairBuildsOneMorePieceInsteadOfWaitingForStalledSources() {
    fixture.takeOffline(record, 0, 11);
    fixture.injectFault(record, 11, 13, Fault.STALLED);
    fixture.hosts.timeoutsEnabled = false;
    preferSources(11, 13);

    assertThat(listBuiltIndexes(repairChunk())).containsExactly(40, 41);
    assertThat(getDownloadedPieces()).isLessThan(2 * 17 / 9.0 + 1);
  }

  @Test
  void repairBuildsMorePiecesToAvoidBackloggedSources() {
    fixture.takeOffline(record, 0, 11);
    for (int index = 11; index < 14; index++) {
      fixture.hosts.loadsByHostId.put(record.getHostIds(index), new LinkLoad(5_000_000, 100_000));
    }

    assertThat(listBuiltIndexes(repairChunk())).containsExactly(40, 41, 42);
    assertDownloadedPieces(3 * 16 / 9.0);
  }

  @Test
  void repairLeavesSourcesWhoseQueuesGrewAfterItsSurvey() {
    fixture.takeOffline(record, 0, 11);
    fixture.injectFault(record, 11, 13, Fault.STALLED);
    fixture.hosts.timeoutsEnabled = false;
    preferSources(11, 13);
    fixture.hosts.load = new LinkLoad(0, 2_000);
    CompletableFuture<Boolean> responses = new CompletableFuture<>();
    fixture.hosts.responseGate = responses;
    CompletableFuture<RepairResult> repair = fixture.startRepair(record);
    await().until(() -> fixture.hosts.readPieceIndexes.containsAll(List.of(11, 12)));

    List<CompletableFuture<?>> firstRequests = List.copyOf(fixture.hosts.pendingTransfers);
    for (int index = 11; index < 13; index++) {
      fixture.hosts.loadsByHostId.put(record.getHostIds(index), new LinkLoad(1L << 32, 2_000_000));
    }

    // A hedge would keep its first request until the download ends.
    await().until(() -> firstRequests.stream().anyMatch(CompletableFuture::isCancelled));
    responses.complete(true);
    assertThat(repair.join().outcome()).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void chunkWithTenPiecesIsRebuiltFromWholeOnes() {
    fixture.takeOffline(record, 0, 20);

    assertThat(listBuiltIndexes(repairChunk())).hasSize(20).allMatch(index -> index < 40);

    assertDownloadedPieces(10);
    fixture.takeOffline(record, 20, 30);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @Test
  void damagedKeyFailsOnlyItsRepairAndBlamesNoHost() {
    fixture.takeOffline(record, 0, 11);
    record = record.toBuilder().setWrappedKey(ByteString.copyFrom(new byte[40])).build();

    RepairResult result = fixture.startRepair(record).join();

    assertThat(result.outcome()).isEqualTo(Outcome.CHECKSUM_MISMATCH);
    assertThat(result.commit().getReportsList()).isEmpty();
  }

  @Test
  void routineRepairLeavesSpareIndexesVacant() {
    fixture.takeOffline(record, 0, 10);

    assertThat(listBuiltIndexes(repairChunk())).hasSize(10).allMatch(index -> index < 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void routineRepairMakesOneRequestForTheContributionsOfEachSource(int count) {
    fixture.takeOffline(record, 4, 4 + count);

    assertThat(listBuiltIndexes(repairChunk())).hasSize(count).allMatch(index -> index < 40);

    assertThat(fixture.hosts.readCount).hasValue(19 - count);
    assertThat(getDownloadedPieces()).isCloseTo(count * (19 - count) / 9.0, within(0.06));
    fixture.takeOffline(record, 10, 30);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @ParameterizedTest
  @EnumSource(names = {"FORGES_CONTRIBUTIONS", "CORRUPT", "MISSING", "TRUNCATED"})
  void routineRepairReportsBadSourcesAndReusesTheOtherContributions(Fault fault) {
    fixture.takeOffline(record, 0, 3);
    fixture.injectFault(record, 3, 5, fault);
    preferSources(3, 5);

    RepairResult result = repairChunk();

    assertThat(result.commit().getReportsList())
        .extracting(PieceReport::getPieceIndex, PieceReport::getCorrupt)
        .containsExactlyInAnyOrder(
            tuple(3, fault != Fault.MISSING), tuple(4, fault != Fault.MISSING));
    assertThat(listBuiltIndexes(result)).containsExactly(0, 1, 2, 3, 4);
    assertThat(getDownloadedPieces()).isLessThan(5 * 14 / 9.0 + 1);
    fixture.takeOffline(record, 10, 30);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 27})
  void repairCompletesAlthoughManyHostsForgeContributions(int forgerCount) {
    fixture.takeOffline(record, 0, 3);
    fixture.injectFault(record, 3, 3 + forgerCount, Fault.FORGES_CONTRIBUTIONS);
    preferSources(3, 3 + forgerCount);

    RepairResult result = repairChunk();

    assertThat(result.commit().getReportsList())
        .isNotEmpty()
        .allMatch(report -> report.getCorrupt() && report.getPieceIndex() < 3 + forgerCount);
    fixture.takeOffline(record, 10, 30);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @Test
  void repairReadsTheWholePiecesOfForgersIfNoOtherSourceAnswers() {
    fixture.takeOffline(record, 0, 8);
    fixture.injectFault(record, 8, 19, Fault.FORGES_CONTRIBUTIONS);
    fixture.injectFault(record, 19, 30, Fault.UNREACHABLE);
    preferSources(8, 19);
    record
        .getHostIdsList()
        .subList(10, 19)
        .forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 200));

    RepairResult result = repairChunk();

    assertThat(result.commit().getReportsList()).isNotEmpty().allMatch(PieceReport::getCorrupt);
    fixture.takeOffline(record, 10, 19);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @ParameterizedTest
  @CsvSource({
    "VERSION_4, 11, 5.38",
    "VERSION_4, 12, 10.04",
    "UNCONNECTED_VERSION_4, 11, 5.38",
    "UNCONNECTED_VERSION_4, 27, 10.04"
  })
  void hostsOfVersion4ServeOnlyStoredBytes(Fault fault, int hostCount, double expectedPieces) {
    fixture.takeOffline(record, 0, 3);
    fixture.injectFault(record, 3, 3 + hostCount, fault);

    RepairResult result = repairChunk();

    assertDownloadedPieces(expectedPieces);
    assertThat(result.commit().getReportsList()).isEmpty();
    assertThat(result.transportErrorMask()).isZero();
    assertThat(result.failedRequestCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6000000, 1000, 0, 16", "125000000, 0, 300, 10"})
  void routineRepairSparesTheLinksOrTheDisksWhicheverAreBusier(
      long bytesPerSecond, long linkBacklogMs, long diskBacklogMs, int expectedSourceCount) {
    fixture.takeOffline(record, 0, 3);
    var hardDisk = new DiskLoad(1_000_000 * diskBacklogMs, 8_000_000);
    fixture.hosts.load =
        new LinkLoad(bytesPerSecond * linkBacklogMs / 1000, bytesPerSecond, hardDisk);

    repairChunk();

    assertThat(fixture.hosts.readCount).hasValue(expectedSourceCount);
  }

  @Test
  void chunkAtRiskBuildsOrdinaryPiecesOnceItsSpareIndexesAreLive() {
    requireSurveys();
    fixture.takeOffline(record, 0, 14);
    repairChunk();
    fixture.takeOffline(record, 14, 18);
    repairChunk();
    fixture.takeOffline(record, 18, 20);

    assertThat(listBuiltIndexes(repairChunk(20))).containsExactly(0, 48);
    assertDownloadedPieces(2 * 17 / 9.0 + 0.04);

    fixture.takeOffline(record, 20, 21);

    assertThat(listBuiltIndexes(repairChunk(20))).containsExactly(1);
    assertDownloadedPieces(2.04);
    fixture.takeOffline(record, 21, 30);
    fixture.takeOffline(record, 40, 41);
    assertThat(fixture.readChunk(record)).isEqualTo(PLAINTEXT);
  }

  @Test
  void chunkAtRiskOverwritesItsUnreadablePieceIfNoOtherHostRemains() {
    fixture.changeStatus(fixture.listSpareHosts(record), status -> status.setOnline(false));
    fixture.takeOffline(record, 1, 11);
    record = record.toBuilder().setUnreadableMask(1).build();

    assertThat(listBuiltIndexes(fixture.startRepair(record).join())).containsExactly(0);
  }

  @Test
  void rangeOfAMissingDataPieceIsDecodedFromTheSameFramesOfOthers() {
    fixture.takeOffline(record, 3, 4);
    int start = 3 * PIECE_BYTES + 50_000;

    assertThat(fixture.readRange(record, start, 1000))
        .isEqualTo(Arrays.copyOfRange(PLAINTEXT, start, start + 1000));
    assertThat(fixture.hosts.requestedBytes.get()).isLessThan(PIECE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 12, 13, 20})
  void readsRandomRangesWhileSomeSourcesAreCorrupt(int corruptCount) {
    var random = new Random(corruptCount);
    fixture.injectFault(
        random.ints(0, 30).distinct().limit(corruptCount).mapToObj(record::getHostIds).toList(),
        Fault.CORRUPT);
    for (int iteration = 0; iteration < 40; iteration++) {
      int start = random.nextInt(PLAINTEXT.length);
      int length = Math.min(PLAINTEXT.length - start, 1 + random.nextInt(1 << random.nextInt(24)));

      assertThat(fixture.readRange(record, start, length))
          .isEqualTo(Arrays.copyOfRange(PLAINTEXT, start, start + length));
    }
  }

  /** After fast transfers, a repair would choose by their measured durations, which vary. */
  private void requireSurveys() {
    fixture.hostRecords.keySet().forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 50));
  }

  private void preferSources(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      fixture.hosts.loadsByHostId.put(record.getHostIds(index), new LinkLoad(0, 2_000_000));
    }
  }

  private RepairResult repairChunk() {
    return repairChunk(30);
  }

  private RepairResult repairChunk(int targetHealth) {
    fixture.hosts.requestedBytes.set(0);
    RepairResult result = fixture.startRepair(record, targetHealth, false).join();
    assertThat(result.outcome()).isEqualTo(Outcome.COMPLETE);
    record = TransferFixture.applyCommit(record, result);
    return result;
  }

  private static List<Integer> listBuiltIndexes(RepairResult result) {
    return result.commit().getReplacementsList().stream()
        .map(replacement -> replacement.getPiece().getPieceIndex())
        .sorted()
        .toList();
  }

  private double getDownloadedPieces() {
    return (double) fixture.hosts.requestedBytes.get() / PIECE_BYTES;
  }

  private void assertDownloadedPieces(double expectedCount) {
    assertThat(getDownloadedPieces()).isCloseTo(expectedCount, within(0.05));
  }
}
