package io.wimbrel.transfer;

import static io.wimbrel.transfer.TransferFixture.SHARD_ID;
import static io.wimbrel.transfer.TransferFixture.applyCommit;
import static io.wimbrel.transfer.TransferFixture.createPlaintext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.PieceCipher;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import io.wimbrel.transfer.RepairResult.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChunkRepairerTest {
  @AutoClose private final TransferFixture fixture = new TransferFixture(60);
  private final byte[] plaintext = createPlaintext(12_345);
  private final ChunkRecord record = fixture.writeChunk(plaintext);
  private final List<Integer> spareHosts = fixture.listSpareHosts(record);

  @Test
  void rebuildsFromTenPiecesAndReadsFromRebuiltPiecesAlone() {
    fixture.takeOffline(record, 3, 23);
    RepairResult result = fixture.startRepair(record).join();
    assertThat(result.outcome()).isEqualTo(Outcome.COMPLETE);
    assertThat(result.commit().getReplacementsList())
        .hasSize(20)
        .allMatch(replacement ->
            replacement.getReplacedHostId()
                == record.getHostIds(replacement.getPiece().getPieceIndex()));
    assertThat(fixture.hosts.readCount).hasValue(10);
    assertThat(result.uploadedBytes()).isEqualTo(2 * result.downloadedBytes());

    fixture.takeOffline(record, 0, 30);
    ChunkRecord repaired = applyCommit(record, result);
    assertThat(repaired.getHostIdsList()).doesNotHaveDuplicates();
    assertThat(fixture.readChunk(repaired)).isEqualTo(plaintext);
  }

  @Test
  void concurrentTransfersOfFullChunksShareNoPooledBuffer() {
    List<byte[]> plaintexts =
        IntStream.range(0, 6)
            .mapToObj(paddingBytes ->
                createPlaintext(10 * TransferFixture.CONFIG.pieceBytes() - paddingBytes))
            .toList();
    plaintexts.parallelStream()
        .forEach(expected -> {
          ChunkRecord chunk = fixture.writeChunk(expected);
          for (int firstIndex : new int[] {0, 10}) {
            ChunkRecord.Builder degraded = chunk.toBuilder();
            IntStream.range(firstIndex, firstIndex + 20)
                .forEach(index -> degraded.setHostIds(index, 0));
            chunk = applyCommit(degraded.build(), fixture.startRepair(degraded.build()).join());
            assertThat(Arrays.mismatch(fixture.readChunk(chunk), expected)).isEqualTo(-1);
          }
        });
  }

  @Test
  void hedgesASourceThatWithholdsItsLastByte() {
    ChunkRecord chunk = fixture.writeChunk(createPlaintext(200_000));
    fixture.takeOffline(chunk, 0, 19);
    long pieceBytes = fixture.startRepair(chunk).join().downloadedBytes() / 10;
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = (int) pieceBytes - 1;
    fixture.injectFault(chunk, 19, 20, Fault.STALLED);
    // A quarantined source is requested only by a hedge.
    fixture.changeStatus(List.of(chunk.getHostIds(29)), status -> status.setQuarantined(true));

    assertThat(fixture.startRepair(chunk).join().outcome()).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void storesNoPieceOfASafeChunkOnHostsThatDeferRoutineRepair() {
    fixture.takeOffline(record, 0, 10);
    fixture.changeStatus(spareHosts, status -> status.setDefersRoutineRepair(true));

    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.BLOCKED);
    assertThat(fixture.hosts.readCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesHostsThatDeferRoutineRepairOnlyUntilTheChunkIsSafe(boolean statusCommitted) {
    fixture.takeOffline(record, 0, 15);
    fixture.injectFault(spareHosts, Fault.DEFERS_ROUTINE_REPAIR);
    fixture.changeStatus(spareHosts, status -> status.setDefersRoutineRepair(statusCommitted));

    assertThat(fixture.startRepair(record).join().commit().getReplacementsList()).hasSize(5);
    assertThat(fixture.writeChunk(plaintext).getHostIdsList()).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 30})
  void everyTargetHealthMakesAChunkSafeOnHostsThatDeferRoutineRepair(int targetHealth) {
    fixture.takeOffline(record, 0, 18);
    fixture.changeStatus(spareHosts, status -> status.setDefersRoutineRepair(true));

    RepairResult result =
        fixture.startRepair(record, targetHealth, false, IntStream.range(30, 40).toArray()).join();

    assertThat(result.commit().getReplacementsList()).hasSize(8);
  }

  @Test
  void detectsBlockedChunkBeforeDownloading() {
    fixture.takeOffline(record, 0, 5);
    fixture.changeStatus(spareHosts, status -> status.setFull(true));
    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.BLOCKED);
    assertThat(fixture.hosts.readCount).hasValue(0);
  }

  @Test
  void distinguishesFullTargetsFromUnreachableTargets() {
    fixture.takeOffline(record, 0, 5);
    fixture.injectFault(spareHosts, Fault.FULL);
    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.BLOCKED);
    fixture.injectFault(spareHosts, Fault.UNREACHABLE);
    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.UPLOAD_FAILED);
    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.UPLOAD_FAILED);
    spareHosts.forEach(fixture.hosts.faults::remove);
    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void returnsEvidenceWhenHostsAnswerProbesButFailReads() {
    fixture.takeOffline(record, 0, 18);
    fixture.injectFault(record, 18, 20, Fault.STALLED);
    fixture.injectFault(record, 20, 21, Fault.CORRUPT);
    RepairResult result = fixture.startRepair(record).join();
    assertThat(result.outcome()).isEqualTo(Outcome.TOO_FEW_SOURCES);
    assertThat(result.transportErrorMask()).isEqualTo(3L << 18);
    assertThat(result.commit().getReportsList())
        .extracting(PieceReport::getPieceIndex)
        .containsExactly(20);
    assertThat(result.commit().getReplacementsList()).isEmpty();
  }

  @Test
  void failsAsSoonAsTheTenthSourceIsMarkedOffline() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.takeOffline(record, 0, 20);
    fixture.injectFault(record, 20, 21, Fault.SILENT);
    CompletableFuture<RepairResult> repair = fixture.startRepair(record);
    await().until(() -> fixture.suspectHostIds.contains(record.getHostIds(20)));
    assertThat(repair).isNotDone();

    fixture.takeOffline(record, 20, 21);
    assertThat(repair.join().outcome()).isEqualTo(Outcome.TOO_FEW_SOURCES);
    assertThat(repair.join().transportErrorMask()).isZero();
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
  }

  @Test
  void replacesPiecesFoundCorruptDuringDownload() {
    fixture.takeOffline(record, 0, 20);
    fixture.hosts.faults.remove(record.getHostIds(0));
    fixture.injectFault(record, 20, 21, Fault.CORRUPT);
    RepairResult result = fixture.startRepair(record).join();
    assertThat(result.outcome()).isEqualTo(Outcome.COMPLETE);
    assertThat(result.commit().getReplacementsCount()).isEqualTo(21);
    fixture.takeOffline(record, 0, 30);
    assertThat(fixture.readChunk(applyCommit(record, result))).isEqualTo(plaintext);
  }

  @Test
  void abandonsStalledTargetsAboveTheThreshold() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.takeOffline(record, 0, 10);
    fixture.changeStatus(spareHosts.subList(10, 30), status -> status.setFull(true));
    fixture.injectFault(spareHosts.subList(0, 4), Fault.STALLED);
    RepairResult result = fixture.startRepair(record).join();
    assertThat(result.outcome()).isEqualTo(Outcome.PARTIAL);
    assertThat(result.commit().getReplacementsCount()).isEqualTo(6);
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
  }

  @Test
  void overwritesUnreadablePieceWhenNoOtherHostAcceptsIt() {
    fixture.changeStatus(spareHosts, status -> status.setFull(true));
    RepairResult result =
        fixture.startRepair(record.toBuilder().setUnreadableMask(1L << 7).build()).join();
    assertThat(result.commit().getReplacementsList())
        .extracting(replacement -> replacement.getPiece().getHostId())
        .containsExactly(record.getHostIds(7));
  }

  @Test
  void excludesWaitForSilentHostsFromServiceTime() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.takeOffline(record, 0, 10);
    fixture.changeStatus(spareHosts.subList(10, 30), status -> status.setFull(true));
    fixture.startRepair(record).join();
    spareHosts.forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 50));
    fixture.injectFault(spareHosts.subList(0, 2), Fault.SILENT);

    long startNanos = System.nanoTime();
    RepairResult result = fixture.startRepair(record).join();
    assertThat(result.serviceNanos()).isPositive().isLessThan((System.nanoTime() - startNanos) / 2);
  }

  @Test
  void copiesSeveralMovedPiecesWithOneReadEach() {
    fixture.changeStatus(
        record.getHostIdsList().subList(21, 25), status -> status.setDraining(true));

    ChunkRecord repaired = applyCommit(record, fixture.startRepair(record).join());

    assertThat(fixture.hosts.readCount).hasValue(4);
    fixture.takeOffline(record, 1, 25);
    assertThat(fixture.readChunk(repaired)).isEqualTo(plaintext);
  }

  @Test
  void rebuildsFromSlowHostsThatAreMarkedOffline() {
    fixture.takeOffline(record, 0, 20);
    List<Integer> slowHosts = record.getHostIdsList().subList(20, 22);
    fixture.changeStatus(slowHosts, status -> status.setOnline(false));
    slowHosts.forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 1500));

    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void stopsDownloadingOnceAnIndispensableSourceIsOfflineAndSilent() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = 128;
    fixture.takeOffline(record, 0, 20);
    fixture.injectFault(record, 0, 20, Fault.UNREACHABLE);
    fixture.injectFault(record, 20, 30, Fault.STALLED);
    var repair = fixture.startRepair(record);

    fixture.takeOffline(record, 20, 21);

    assertThat(repair.thenApply(RepairResult::outcome))
        .succeedsWithin(Duration.ofSeconds(40))
        .isEqualTo(Outcome.TOO_FEW_SOURCES);
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
  }

  @Test
  void retryWaitsForAnOfflineHostWhenALiveOneFails() {
    fixture.takeOffline(record, 0, 20);
    fixture.hosts.faults.remove(record.getHostIds(0));
    fixture.hosts.delaysMs.put(record.getHostIds(0), 1500);
    fixture.injectFault(record, 20, 21, Fault.UNREACHABLE);

    assertThat(fixture.startRepair(record, 30, true).join().outcome()).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void safeOnlyRepairEndsBetweenSafetyAndTheThreshold() {
    fixture.takeOffline(record, 0, 15);

    RepairResult result = fixture.startRepair(record, 20, false).join();

    assertThat(15 + result.commit().getReplacementsCount())
        .isGreaterThan(TransferFixture.CONFIG.minUploadPieces())
        .isLessThanOrEqualTo(TransferFixture.CONFIG.repairThreshold());
    assertThat(fixture.stages).isEmpty();
  }

  @Test
  void reportsAStageOnceSlowTargetsHaveMadeTheChunkSafe() {
    fixture.hostRecords.keySet().forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 100));
    ChunkRecord chunk = fixture.writeChunk(createPlaintext(200_000));
    fixture.takeOffline(chunk, 0, 13);

    RepairResult result = fixture.startRepair(chunk, 30, false).join();

    assertThat(result.commit().getReplacementsList()).hasSize(13);
    assertThat(fixture.stages)
        .map(stage -> stage.getReplacementsCount())
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(fixture.stages.getFirst().getReplacementsList())
        .hasSize(3)
        .isSubsetOf(result.commit().getReplacementsList());
  }

  @Test
  void copiesDrainingPieceWithOneRead() {
    fixture.changeStatus(List.of(record.getHostIds(25)), status -> status.setDraining(true));
    ChunkRecord repaired = applyCommit(record, fixture.startRepair(record).join());
    assertThat(fixture.hosts.readCount).hasValue(1);
    fixture.takeOffline(record, 5, 26);
    assertThat(fixture.readChunk(repaired)).isEqualTo(plaintext);
  }

  @Test
  void uploadsNothingWhenAnAuthenticSourceHasWrongContent() {
    byte[] piece =
        fixture.hosts.getPiece(
            record.getHostIds(29), new PieceKey(SHARD_ID, record.getChunkId(), 29));
    PieceCipher cipher =
        new ChunkCodecFactory(TransferFixture.CONFIG.toErasureScheme())
            .createReedSolomonCodec(
                record.getChunkId(),
                TransferFixture.MASTER_KEYS.getChunkKey(record),
                record.getLength())
            .getCipher();
    piece = cipher.openPiece(29, piece);
    piece[piece.length - 1] ^= 1;
    cipher.sealPiece(29, piece);
    fixture.takeOffline(record, 0, 20);
    fixture.hosts.writeCount.set(0);

    assertThat(fixture.startRepair(record).join().outcome()).isEqualTo(Outcome.CHECKSUM_MISMATCH);
    assertThat(fixture.hosts.writeCount).hasValue(0);
    assertThatThrownBy(() -> fixture.readChunk(record)).hasMessageContaining("must have CRC32C");
  }

  @Test
  void cancellationWithdrawsHostRequests() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.takeOffline(record, 0, 5);
    fixture.injectFault(record, 5, 30, Fault.STALLED);
    CompletableFuture<RepairResult> repair = fixture.startRepair(record);
    assertThat(fixture.hosts.pendingTransfers).isNotEmpty();
    repair.cancel(false);
    await().until(fixture.hosts.pendingTransfers::isEmpty);
  }
}
