package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The small host has room for 20 pieces, so its repair reserve is one piece. */
class SpaceReclamationTest {
  private static final int SMALL_HOST_ID = 9;

  @AutoClose private MaintenanceFixture fixture;

  @BeforeEach
  void addSmallHost(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.writePriority = Priority.ofRepair(2, 3);
    saveFile(100, 1);
    long pieceBytes = fixture.control.listHosts().getFirst().getPieceBytes();
    fixture.addHosts(1, HostSpec.newBuilder().setCapacityBytes(20 * pieceBytes).build());
    IntStream.range(1, SMALL_HOST_ID).forEach(fixture::publishSpace);
    fixture.restoreWindow = Optional.of(Duration.ofHours(1));
    checkHosts();
  }

  @Test
  void keepsTrashWhileSpaceIsAmple() {
    saveFiles(10);
    movePieces(1, 2);
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(1L, 2L);
  }

  @Test
  void deletesReplacedPiecesAndKeepsTheTrashThatABackupNeeds() {
    saveFiles(20);
    movePieces(1, 2);
    deleteFiles(3, 4);
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(3L, 4L);
    assertThat(listChunkIds(false)).hasSize(16);
  }

  @Test
  void deletesAllTrashThatNoRestoreNeeds() {
    saveFiles(19);
    deleteFiles(3, 4);
    fixture.restoreWindow = Optional.of(Duration.ZERO);
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(listChunkIds(true)).isEmpty();
  }

  @Test
  void keepsNeededTrashIfOnlyOneHostRefusesUploads() {
    saveFiles(19);
    deleteFiles(3, 4);
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(3L, 4L);
  }

  @Test
  void keepsTheTrashOfARunningDownload() {
    saveFiles(19);
    deleteFiles(3, 4);
    fixture.restoreWindow = Optional.of(Duration.ZERO);
    fixture.oldestDownloadAge = Duration.ofHours(1);

    fixture.reclaimSpace(SMALL_HOST_ID, 300);
    assertThat(listChunkIds(true)).containsExactly(3L, 4L);

    fixture.oldestDownloadAge = Duration.ZERO;
    fixture.reclaimSpace(SMALL_HOST_ID, 10);
    assertThat(listChunkIds(true)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A replaced piece is deleted although a download's record may still name it",
      withExceptions = AssertionError.class)
  void keepsAReplacedPieceOfARunningDownload() {
    saveFiles(19);
    fixture.oldestDownloadAge = Duration.ofHours(1);
    movePieces(1);

    fixture.reclaimSpace(SMALL_HOST_ID, 2);

    assertThat(listChunkIds(true)).containsExactly(1L);
  }

  @Test
  void collectsGarbageButWaitsForWritesInProgress() {
    saveFiles(18);
    fixture.storeChunk(19, 100, SMALL_HOST_ID);
    NewChunk pending = fixture.storeChunk(20, 100, SMALL_HOST_ID, 2, 3, 4);
    fixture.restoreWindow = Optional.of(Duration.ZERO);
    fixture.reclaimSpace(SMALL_HOST_ID, 50);
    assertThat(fixture.commitFile("file-20", pending)).isEmpty();
    fixture.reclaimSpace(SMALL_HOST_ID, 50);
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(19L);
    assertThat(listChunkIds(true)).isEmpty();
  }

  @Test
  void collectsGarbageOfAPendingEpochAfterOneGrace() {
    saveFiles(19);
    fixture.restoreWindow = Optional.of(Duration.ZERO);
    fixture.reclaimSpace(SMALL_HOST_ID, 5);
    fixture.storeChunk(20, 100, SMALL_HOST_ID);

    fixture.reclaimSpace(SMALL_HOST_ID, 60);
    assertThat(listChunkIds(false)).contains(20L);
    fixture.reclaimSpace(SMALL_HOST_ID, 25);
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(20L);
  }

  @ParameterizedTest
  @CsvSource({"false, 8", "true, 58"})
  void releasesASurplusPieceOnlyWhenItCanBeDeleted(boolean repairNeeded, int unfencedSeconds) {
    if (repairNeeded) {
      assertThat(fixture.commitFile("degraded", fixture.storeChunk(200, 100, 6, 7, 8))).isEmpty();
    }
    createSurplus(SMALL_HOST_ID);
    checkHosts();

    fixture.reclaimSpace(SMALL_HOST_ID, unfencedSeconds);
    assertThat(countSurplusPieces()).isOne();

    fixture.reclaimSpace(SMALL_HOST_ID, 8);
    assertThat(countSurplusPieces()).isZero();
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(1L);
    assertThat(listChunkIds(true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"readPiece", "listPieces"})
  void releasesNoPieceUntilAReturnedHostIsAuditedAndListed(String stalledMethod) {
    fixture.stallRequests(stalledMethod, 2);
    createSurplus(2);
    fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    checkHosts();

    fixture.reclaimSpace(SMALL_HOST_ID, 5);
    assertThat(countSurplusPieces()).isOne();

    fixture.stallRequests(stalledMethod);
    fixture.runJobs(Duration.ofSeconds(40));
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOnlyPiecesOfAChunkAfterARestore(boolean hostsOverdue) {
    saveFiles(19);
    int backup = fixture.createBackup();
    fixture.setOnline(false, 1);
    assertThat(fixture.commitRepair(fixture.storeChunk(100, 100, SMALL_HOST_ID))).isOne();
    fixture.injectFault(1, HostFault.Action.DROP_PIECES, 1);
    fixture.setOnline(true, 1);
    deleteFiles(1, 100);

    // The restored record names host 1, so the piece on the small host looks redundant.
    fixture.restoreBackup(backup);
    if (hostsOverdue) {
      fixture.stallRequests("listPieces", 1, 2, 3);
      fixture.reconcileHosts();
      IntStream.range(0, 4).forEach(_ -> fixture.reconcileHosts());
      assertThat(fixture.listAlertNames()).contains("reconciliation_overdue");
    }
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(100L);

    fixture.stallRequests("listPieces");
    fixture.reconcileHosts();
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(false)).hasSize(20);
    assertThat(fixture.countValidPieces()).isEqualTo(80);
  }

  @Test
  void acceptsAnUploadAfterRoutineRepairHasUsedAllThatItMay() {
    fixture.writePriority = Priority.ofRepair(3, 3);
    IntStream.rangeClosed(1, 20)
        .forEach(chunkId -> catchThrowable(() -> fixture.storeChunk(chunkId, 100, SMALL_HOST_ID)));

    fixture.writePriority = Priority.CLIENT;

    assertThatNoException().isThrownBy(() -> fixture.storeChunk(21, 100, SMALL_HOST_ID));
  }

  @Test
  void defersOnlyRoutineRepairAndOnlyWhileUploadsCanUseTheSpace() {
    saveFiles(18);
    movePieces(1);
    fixture.publishSpace(SMALL_HOST_ID);
    assertThat(fixture.getHost(SMALL_HOST_ID).getStatus().getDefersRoutineRepair()).isTrue();

    fixture.reclaimSpace(SMALL_HOST_ID, 2);
    assertThat(fixture.getHost(SMALL_HOST_ID).getStatus().getDefersRoutineRepair()).isFalse();

    saveFile(19, SMALL_HOST_ID);
    saveFile(20, SMALL_HOST_ID);
    fixture.writePriority = Priority.ofRepair(3, 3);
    saveFile(21, SMALL_HOST_ID);
    assertThat(listChunkIds(false)).hasSize(20);
  }

  /** Fills the small host, and gives chunk 1 a fifth piece while absentHostId is offline. */
  private void createSurplus(int absentHostId) {
    saveFiles(20);
    fixture.setOnline(false, absentHostId);
    assertThat(fixture.commitRepair(fixture.storeChunk(1, 100, 0, 0, 0, 0, 5))).isOne();
    fixture.setOnline(true, absentHostId);
  }

  private long countSurplusPieces() {
    return fixture.shard.callLocked(health -> health.getSurplusPieceCount());
  }

  private void checkHosts() {
    fixture.runJobs(Duration.ofSeconds(6));
  }

  private void saveFile(int chunkId, int firstHostId) {
    assertThat(
            fixture.commitFile(
                "file-" + chunkId, fixture.storeChunk(chunkId, 100, firstHostId, 2, 3, 4)))
        .isEmpty();
  }

  private void saveFiles(int count) {
    IntStream.rangeClosed(1, count).forEach(chunkId -> saveFile(chunkId, SMALL_HOST_ID));
  }

  private void movePieces(int... chunkIds) {
    fixture.setOnline(false, SMALL_HOST_ID);
    for (int chunkId : chunkIds) {
      assertThat(fixture.commitRepair(fixture.storeChunk(chunkId, 100, 5))).isOne();
    }
    fixture.setOnline(true, SMALL_HOST_ID);
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
  }

  private void deleteFiles(int... chunkIds) {
    IntStream.of(chunkIds).forEach(chunkId -> fixture.deleteFile("file-" + chunkId));
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
  }

  private List<Long> listChunkIds(boolean trashed) {
    return fixture
        .context
        .client()
        .listPieces(fixture.getHost(SMALL_HOST_ID), 0, 0, Duration.ofSeconds(30))
        .join()
        .entries()
        .stream()
        .filter(entry -> entry.trashed() == trashed)
        .map(InventoryEntry::chunkId)
        .sorted()
        .toList();
  }
}
