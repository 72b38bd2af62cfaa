package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four files were deleted within a restore window of one hour, and every host is full. */
class BackupTrashRetentionTest {
  private static final int SMALL_HOST_ID = 9;
  private static final int SMALL_HOST_PIECE_COUNT = 20;
  private static final Optional<Duration> WINDOW = Optional.of(Duration.ofHours(1));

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
    IntStream.range(1, SMALL_HOST_ID).forEach(fixture::publishSpace);
    fixture.restoreWindow = WINDOW;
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
  void halvesTheWindowAndDeletesOnlyAfterItHasPassedTheTrash() {
    List<Duration> windows = new ArrayList<>();
    for (int step = 0; step < 60 && !listTrashedChunkIds().isEmpty(); step++) {
      fixture.reclaimSpace(SMALL_HOST_ID, 1);
      windows.add(fixture.restoreWindow.orElseThrow());
    }

    assertThat(listTrashedChunkIds()).isEmpty();
    assertThat(windows.stream().map(Duration::toMinutes).distinct())
        .containsExactly(60L, 30L, 15L, 0L);
  }

  @Test
  void keepsTheRestOfTheWindowOnceTheOldTrashIsDeleted() {
    increaseTrashAge(Duration.ofMinutes(45));

    fixture.reclaimSpace(SMALL_HOST_ID, 120);

    assertThat(listTrashedChunkIds()).isEmpty();
    assertThat(fixture.restoreWindow).contains(Duration.ofMinutes(30));
  }

  @Test
  void keepsTheWindowWhileOtherHostsHaveSpace() {
    setOtherHostsFull(false);

    assertDeletedFilesAreRestorable();
    assertThat(fixture.restoreWindow).isEqualTo(WINDOW);
  }

  @Test
  void keepsTheWindowIfSpaceWouldNotLetUploadsResume() {
    fixture.setOnline(false, 1, 2, 3, 4, 5, 6, 7);

    fixture.reclaimSpace(SMALL_HOST_ID, 60);

    assertThat(fixture.restoreWindow).isEqualTo(WINDOW);
  }

  @Test
  void keepsTheTrashWhileTheTargetCannotRecordAnAdvance() {
    fixture.restoreWindow = Optional.empty();

    assertDeletedFilesAreRestorable();
  }

  @Test
  void keepsTheWindowIfADownloadNeedsTheTrash() {
    fixture.oldestDownloadAge = Duration.ofHours(2);

    assertDeletedFilesAreRestorable();
    assertThat(fixture.restoreWindow).isEqualTo(WINDOW);
  }

  /** Subtracts offset from the retention of all expiry requests. */
  private void increaseTrashAge(Duration offset) {
    fixture.interceptor =
        (method, _, arguments) -> {
          if (method.equals("expirePieces")) {
            arguments.set(
                3, Comparators.max(Duration.ZERO, ((Duration) arguments.get(3)).minus(offset)));
          }
          return null;
        };
  }

  private void assertDeletedFilesAreRestorable() {
    fixture.reclaimSpace(SMALL_HOST_ID, 120);
    assertThat(listTrashedChunkIds()).containsExactly(1L, 2L, 3L, 4L);
    fixture.restoreBackup(backup);
    fixture.reconcileHosts();
    assertThat(fixture.countValidPieces()).isEqualTo(84);
  }

  private void setOtherHostsFull(boolean full) {
    IntStream.range(1, SMALL_HOST_ID)
        .forEach(hostId ->
            fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setFull(full).build()));
  }

  private List<Long> listTrashedChunkIds() {
    return fixture
        .context
        .client()
        .listPieces(fixture.getHost(SMALL_HOST_ID), 0, 0, Duration.ofSeconds(30))
        .join()
        .entries()
        .stream()
        .filter(InventoryEntry::trashed)
        .map(InventoryEntry::chunkId)
        .sorted()
        .toList();
  }
}
