package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Four files were deleted after a backup. A full host holds piece 0 of chunk 1, piece 1 of chunk 2,
 * and so on. Three pieces are safe, so only its piece of chunk 4 is excess.
 */
class BackupTrashRetentionTest {
  private static final int SMALL_HOST_ID = 9;
  private static final int SMALL_HOST_PIECE_COUNT = 20;
  private static final String ALERT = "trash_expired_early";

  @AutoClose private MaintenanceFixture fixture;
  private int backup;

  @BeforeEach
  void fillHostsAndDeleteFiles(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.writePriority = Priority.ofRepair(2, 3);
    fixture.saveFiles(100, 100);
    long capacityBytes =
        SMALL_HOST_PIECE_COUNT * fixture.control.listHosts().getFirst().getPieceBytes();
    fixture.addHosts(1, HostSpec.newBuilder().setCapacityBytes(capacityBytes).build());
    fixture.backupAges = List.of(Duration.ofHours(1));
    fixture.runJobs(Duration.ofSeconds(6));
    for (int chunkId = 1; chunkId <= SMALL_HOST_PIECE_COUNT; chunkId++) {
      int[] hostIds = {5, 6, 7, 8};
      hostIds[(chunkId - 1) % hostIds.length] = SMALL_HOST_ID;
      assertThat(fixture.commitFile("file-" + chunkId, fixture.storeChunk(chunkId, 100, hostIds)))
          .isEmpty();
    }
    backup = fixture.createBackup();
    IntStream.rangeClosed(1, 4).forEach(chunkId -> fixture.deleteFile("file-" + chunkId));
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
    setOtherHostsFull(true);
    assertThat(listTrashedChunkIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void keepsTrashThatABackupNeedsWhileChunksAreAtRisk() {
    fixture.setOnline(false, 2, 3);

    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(listTrashedChunkIds()).hasSize(4);
    for (int chunkId = 21; chunkId <= 24; chunkId++) {
      fixture.reclaimSpace(SMALL_HOST_ID, 30);
      refillSmallHost(chunkId);
    }

    assertThat(listTrashedChunkIds()).containsExactly(1L, 2L, 3L);
    assertThat(fixture.listAlertNames()).contains(ALERT);
    fixture.timeNanos.addAndGet(Duration.ofSeconds(fixture.config.backupIntervalS()).toNanos());
    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    assertThat(fixture.listAlertNames()).doesNotContain(ALERT);

    fixture.setOnline(true, 2, 3);
    fixture.restoreBackup(backup);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).startsWith(0, 0, 0, 1, 20);
    assertThat(fixture.countValidPieces()).isEqualTo(83);
  }

  @Test
  void deletesExcessTrashOnlyOnceSomeShardHasAChunkAtRisk() {
    assertNoTrashIsDeleted();

    addChunkAtRiskToOtherShard();
    fixture.reclaimSpace(SMALL_HOST_ID, 30);

    assertThat(listTrashedChunkIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsExcessTrashWhileRepairHasOtherTargets() {
    addChunkAtRiskToOtherShard();
    setOtherHostsFull(false);

    assertNoTrashIsDeleted();
  }

  @Test
  void countsNoPieceOfAHostThatIsOfflineOrUnchecked() {
    addChunkAtRiskToOtherShard();

    fixture.setOnline(false, 5);
    fixture.runJobs(Duration.ofSeconds(1));
    assertNoTrashIsDeleted();

    fixture.setOnline(true, 5);
    assertNoTrashIsDeleted();
  }

  @Test
  void countsOnePieceOfAChunkPerHost() {
    fixture.storeChunk(4, 100, 6);
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
    fixture.setOnline(false, 5);
    addChunkAtRiskToOtherShard();

    assertNoTrashIsDeleted();
  }

  @Test
  void keepsAllTrashOnHostsThatAreNotLowOnSpace() {
    fixture.updateHost(HostChange.newBuilder().setHostId(5).setFull(false).build());
    fixture.publishSpace(5);
    fixture.backupAges = List.of();
    fixture.stallRequests("expirePieces", SMALL_HOST_ID);
    addChunkAtRiskToOtherShard();

    fixture.reclaimSpace(SMALL_HOST_ID, 30);

    assertThat(listTrashedChunkIds(5)).containsExactly(2L, 3L, 4L);
  }

  @Test
  void keepsAPieceThatTheChunkNeedsWithoutItsLargestProvider() {
    fixture.setProvider("shared", 5, 6);
    fixture.setProvider("second", 7);
    fixture.setProvider("third", SMALL_HOST_ID);
    fixture.runJobs(Duration.ofSeconds(6));
    addChunkAtRiskToOtherShard();

    assertNoTrashIsDeleted();
  }

  /** The copy on host 5 is 30 minutes old, so a newer backup does not retain it. */
  @ParameterizedTest
  @CsvSource({"10, 50, true", "5, 10, true", "40, 50, false"})
  void countsNoPieceThatWasTrashedBeforeItsChunkWasDeleted(
      int newestBackupAgeMinutes, int secondBackupAgeMinutes, boolean expectedKept) {
    addChunkAtRiskToOtherShard();
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    fixture.storeChunk(21, 100, 5);
    fixture.commitFile("file-21", fixture.storeChunk(21, 100, 0, 6, 7, SMALL_HOST_ID));
    fixture
        .context
        .client()
        .trashPieces(
            fixture.getHost(5),
            0,
            List.of(new InventoryEntry(21, 0, 0, false)),
            Long.MAX_VALUE,
            false,
            Duration.ofSeconds(30))
        .join();
    increaseTrashAge(5, Duration.ofMinutes(30));
    fixture.backupAges =
        IntStream.of(newestBackupAgeMinutes, secondBackupAgeMinutes, 60)
            .mapToObj(Duration::ofMinutes)
            .toList();
    fixture.deleteFile("file-21");
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
    assertThat(listTrashedChunkIds()).contains(21L);

    fixture.reclaimSpace(SMALL_HOST_ID, 30);

    assertThat(listTrashedChunkIds().contains(21L)).isEqualTo(expectedKept);
  }

  @Test
  void keepsExcessTrashWhileABackupMayBeUnknown() {
    fixture.backupAgesComplete = false;
    addChunkAtRiskToOtherShard();

    assertNoTrashIsDeleted();
  }

  @ParameterizedTest
  @CsvSource({"10, 15", "15, 16", "19, 20"})
  void keepsADeletedChunkHealthierThanTheWorstChunk(int worstHealth, int expectedCount) {
    assertThat(
            ExcessTrashExpiry.computeKeptPieceCount(
                ConfigFiles.createStandaloneConfig(Map.of()), worstHealth))
        .isEqualTo(expectedCount);
  }

  /** Subtracts offset from the retention of the host's expiry requests. */
  private void increaseTrashAge(int hostId, Duration offset) {
    fixture.interceptor =
        (method, requestHostId, arguments) -> {
          if (method.equals("expirePieces") && requestHostId == hostId) {
            arguments.set(
                3, Comparators.max(Duration.ZERO, ((Duration) arguments.get(3)).minus(offset)));
          }
          return null;
        };
  }

  /** Uses the space that was freed, as a repair would. */
  private void refillSmallHost(int chunkId) {
    if (fixture.getHost(SMALL_HOST_ID).getFreeBytes() > 0) {
      var chunk = fixture.storeChunk(chunkId, 100, SMALL_HOST_ID, 6, 7, 8);
      assertThat(fixture.commitFile("file-" + chunkId, chunk)).isEmpty();
    }
  }

  private void assertNoTrashIsDeleted() {
    fixture.reclaimSpace(SMALL_HOST_ID, 30);
    assertThat(listTrashedChunkIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  private void addChunkAtRiskToOtherShard() {
    fixture.otherShardHistogram = List.of(0L, 0L, 1L, 0L, 0L);
  }

  private void setOtherHostsFull(boolean full) {
    IntStream.range(1, SMALL_HOST_ID)
        .forEach(hostId ->
            fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setFull(full).build()));
  }

  private List<Long> listTrashedChunkIds() {
    return listTrashedChunkIds(SMALL_HOST_ID);
  }

  private List<Long> listTrashedChunkIds(int hostId) {
    return fixture
        .context
        .client()
        .listPieces(fixture.getHost(hostId), 0, 0, Duration.ofSeconds(30))
        .join()
        .entries()
        .stream()
        .filter(InventoryEntry::trashed)
        .map(InventoryEntry::chunkId)
        .sorted()
        .toList();
  }
}
