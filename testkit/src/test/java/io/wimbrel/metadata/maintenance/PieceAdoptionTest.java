package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceAdoptionTest {
  @AutoClose private final MaintenanceFixture fixture;

  PieceAdoptionTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 1);
    fixture.reconcileHosts();
  }

  @Test
  void adoptsPiecesOfFullHosts() {
    fixture.storeChunk(1, 100, 5, 6);
    fixture.injectFault(5, Action.FULL, 1);
    fixture.injectFault(6, Action.FULL, 1);
    fixture.setOnline(false, 1, 2, 3, 4);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 1, 0, 0);
  }

  @Test
  void adoptsNoCorruptPiece() {
    fixture.storeChunk(1, 100, 5, 6);
    fixture.injectFault(6, Action.CORRUPT, 1);
    fixture.setOnline(false, 1, 2, 3, 4);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 1, 0, 0, 0);
  }

  @Test
  void searchesWhenOneChunkRecoversAndAnotherBecomesUnavailable() {
    fixture.addHosts(1);
    fixture.commitFile("other", fixture.storeChunk(2, 100, 7, 8, 9));
    fixture.storeChunk(1, 100, 5, 6);
    fixture.setOnline(false, 7, 8);
    fixture.reconcileHosts();
    fixture.setOnline(true, 7);
    fixture.setOnline(false, 1, 2, 3);
    fixture.reconcileHosts();
    assertThat(fixture.shard.countUnavailableChunks()).isZero();
  }

  @Test
  void trashesNoPieceOfAChunkThatItsOwnPassFindsUnavailable() {
    fixture.setOnline(false, 2, 3);
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.storeChunk(1, 100, 2, 1);
    assertThat(fixture.runPass(Mode.COLLECT, 0).getTrashedPieces()).isZero();
  }

  @Test
  void adoptsMovedPiecesOfARecoverableChunkAfterARestore() {
    int backup = fixture.createBackup();
    fixture.setOnline(false, 1, 2);
    assertThat(fixture.commitRepair(fixture.storeChunk(1, 100, 5, 6))).isEqualTo(2);
    fixture.setOnline(true, 1, 2);
    fixture.restoreBackup(backup);
    fixture.stallRequests("listPieces", 1, 2);
    fixture.reconcileHosts();
    fixture.setOnline(false, 1, 2);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 1);
    assertThat(fixture.runPass(Mode.COLLECT, 0).getTrashedPieces()).isZero();
  }

  @Test
  void leavesAnUncommittedRepairToItsWorker() {
    fixture.setOnline(false, 1);
    NewChunk repair = fixture.storeChunk(1, 100, 5);
    assertThat(fixture.runPass(Mode.RECONCILE, 0).getAdoptedPieces()).isZero();
    assertThat(fixture.commitRepair(repair)).isOne();
  }

  @Test
  void ignoresADelayedTrashRequestForAnAdoptedPiece() {
    fixture.storeChunk(1, 100, 5);
    long fence = fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    fixture.setOnline(false, 1, 2, 3);
    fixture.reconcileHosts();
    assertThat(fixture.shard.countUnavailableChunks()).isZero();

    assertThat(trashFirstPiece(fixture.getHost(5), fence)).isEmpty();
    HostRecord.Builder earlierBoot = fixture.getHost(5).toBuilder();
    earlierBoot.getStatusBuilder().setBootId(2);
    assertThat(trashFirstPiece(earlierBoot.build(), fence + 1)).isEmpty();
    assertThat(trashFirstPiece(fixture.getHost(5), fence + 1)).hasSize(1);
  }

  private List<InventoryEntry> trashFirstPiece(HostRecord host, long fenceEpoch) {
    var entries = List.of(new InventoryEntry(1, 0, 0, false));
    return fixture
        .context
        .client()
        .trashPieces(host, 0, entries, fenceEpoch, false, Duration.ofSeconds(30))
        .join();
  }
}
