package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The small host has room for 20 pieces, so its repair reserve is one piece. */
class SpaceReclamationTest {
  private static final int SMALL_HOST_ID = 9;
  private static final String ALERT = "trash_expired_early";

  @AutoClose private MaintenanceFixture fixture;

  @BeforeEach
  void addSmallHost(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.writePriority = Priority.ofRepair(2, 3);
    saveFile(100, 1);
    long pieceBytes = fixture.control.listHosts().getFirst().getPieceBytes();
    fixture.addHosts(1, HostSpec.newBuilder().setCapacityBytes(20 * pieceBytes).build());
    fixture.oldestBackupAge = Optional.of(Duration.ofHours(1));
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
    assertThat(fixture.listAlertNames()).doesNotContain(ALERT);
  }

  @Test
  void deletesAllTrashWithoutAnAlertIfNoBackupExists() {
    saveFiles(19);
    deleteFiles(3, 4);
    fixture.oldestBackupAge = Optional.empty();
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(listChunkIds(true)).isEmpty();
    assertThat(fixture.listAlertNames()).doesNotContain(ALERT);
  }

  @Test
  void keepsNeededTrashIfOnlyUploadsAreRefused() {
    saveFiles(19);
    deleteFiles(3, 4);
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(3L, 4L);
  }

  @Test
  void deletesOnlyTheOldestNeededTrashForRepairAndRaisesAnAlert() {
    saveFiles(20);
    deleteFiles(5);
    // Hosts record trash times in whole seconds.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
    deleteFiles(1, 2, 3, 4, 6, 7);
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(listChunkIds(true)).hasSize(7);
    fixture.timeNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(1L, 2L, 3L, 4L, 6L, 7L);
    assertThat(fixture.listAlertNames()).contains(ALERT);
    fixture.timeNanos.addAndGet(TimeUnit.SECONDS.toNanos(fixture.config.backupIntervalS()));
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(fixture.listAlertNames()).doesNotContain(ALERT);
  }

  @Test
  void collectsGarbageButWaitsForWritesInProgress() {
    saveFiles(18);
    fixture.storeChunk(19, 100, SMALL_HOST_ID);
    NewChunk pending = fixture.storeChunk(20, 100, SMALL_HOST_ID, 2, 3, 4);
    fixture.oldestBackupAge = Optional.empty();
    fixture.reclaimSpace(SMALL_HOST_ID, 50);
    assertThat(fixture.commitFile("file-20", pending)).isEmpty();
    fixture.reclaimSpace(SMALL_HOST_ID, 50);
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(19L);
    assertThat(listChunkIds(true)).isEmpty();
  }

  @Test
  void releasesAndDeletesASurplusPiece() {
    saveFiles(20);
    fixture.setOnline(false, SMALL_HOST_ID);
    var piece =
        StoredPiece.newBuilder()
            .setPieceIndex(4)
            .setHostId(5)
            .setBootId(fixture.getHost(5).getStatus().getBootId());
    var repair =
        RepairCommit.newBuilder()
            .setChunkIndex(1)
            .setChunkId(1)
            .setEpoch(fixture.shard.getWriteEpoch())
            .addReplacements(PieceReplacement.newBuilder().setPiece(piece));
    assertThat(
            fixture
                .shard
                .commitRepairs(List.of(repair.build()))
                .join()
                .getFirst()
                .replacedPieceCount())
        .isOne();
    fixture.setOnline(true, SMALL_HOST_ID);
    fixture.reclaimSpace(SMALL_HOST_ID, 100);
    assertThat(listChunkIds(false)).hasSize(19).doesNotContain(1L);
    assertThat(listChunkIds(true)).isEmpty();
    assertThat(fixture.listAlertNames()).doesNotContain(ALERT);
  }

  @Test
  void deletesNothingAfterARestoreUntilAllHostsAreReconciled() {
    saveFiles(19);
    int backup = fixture.createBackup();
    fixture.setOnline(false, 1);
    assertThat(fixture.commitRepair(fixture.storeChunk(100, 100, SMALL_HOST_ID))).isOne();
    fixture.injectFault(1, HostFault.Action.DROP_PIECES, 1);
    fixture.setOnline(true, 1);
    deleteFiles(1, 100);

    // The restored record names host 1, so the piece on the small host looks redundant.
    fixture.restoreBackup(backup);
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(true)).containsExactly(1L, 100L);
    fixture.reconcileHosts();
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listChunkIds(false)).hasSize(20);
    assertThat(fixture.countValidPieces()).isEqualTo(80);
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
