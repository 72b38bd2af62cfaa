package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.InventoryPassRequest;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** All hosts are full, and one holds the trash of a file that was deleted after a backup. */
class BackupTrashRetentionTest {
  private static final int SMALL_HOST_ID = 9;
  private static final int SMALL_HOST_PIECE_COUNT = 20;

  @AutoClose private MaintenanceFixture fixture;

  @BeforeEach
  void fillHostsAndDeleteFile(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.writePriority = Priority.ofRepair(2, 3);
    fixture.saveFiles(100, 100);
    long capacityBytes =
        SMALL_HOST_PIECE_COUNT * fixture.control.listHosts().getFirst().getPieceBytes();
    fixture.addHosts(1, HostSpec.newBuilder().setCapacityBytes(capacityBytes).build());
    fixture.oldestBackupAge = Optional.of(Duration.ofHours(1));
    fixture.runJobs(Duration.ofSeconds(6));
    for (int chunkId = 1; chunkId <= SMALL_HOST_PIECE_COUNT; chunkId++) {
      var chunk = fixture.storeChunk(chunkId, 100, SMALL_HOST_ID, 2, 3, 4);
      assertThat(fixture.commitFile("file-" + chunkId, chunk)).isEmpty();
    }
    fixture.deleteFile("file-1");
    fixture.runPass(InventoryPassRequest.Mode.COLLECT, 0);
    IntStream.range(1, SMALL_HOST_ID)
        .forEach(hostId ->
            fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setFull(true).build()));
    assertThat(listTrashedChunkIds()).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "Early expiry deletes trash that a backup needs to free space for chunks at risk",
      withExceptions = AssertionError.class)
  void keepsTrashThatABackupNeedsWhileChunksAreAtRisk() {
    fixture.setOnline(false, 2, 3);

    fixture.reclaimSpace(SMALL_HOST_ID, 1);
    fixture.timeNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    fixture.reclaimSpace(SMALL_HOST_ID, 30);

    assertThat(listTrashedChunkIds())
        .as("trashed chunk ids; alerts %s", fixture.listAlertNames())
        .containsExactly(1L);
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
        .toList();
  }
}
