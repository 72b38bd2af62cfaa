package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.inventory.AdoptableChunks;
import io.wimbrel.metadata.repair.RefusingHosts;
import io.wimbrel.metadata.repair.RepairCoordinator;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void adoptsAnotherPieceOfAHostWhoseRecordedPieceIsLost() {
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.storeChunk(1, 100, 0, 0, 1);
    fixture.setOnline(false, 3, 4);
    fixture.runPass(Mode.RECONCILE, 0);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 1, 0, 0);
  }

  @Test
  void adoptsPiecesOfAQuarantinedHostForAnUnavailableChunk() {
    fixture.storeChunk(1, 100, 5);
    fixture.updateHost(HostChange.newBuilder().setHostId(5).setQuarantined(true).build());
    fixture.setOnline(false, 1, 2, 3);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 1, 0, 0);
  }

  @Test
  void exchangesALivePieceThatAnotherHostCanSupply() {
    fixture.storeChunk(1, 100, 5, 1);
    IntStream.rangeClosed(5, 8)
        .forEach(hostId ->
            fixture.updateHost(HostChange.newBuilder().setHostId(hostId).setFull(true).build()));
    fixture.setOnline(false, 2, 3, 4);
    fixture.runJobs(Duration.ofMinutes(1), Duration.ofSeconds(10));
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 1, 0, 0);
  }

  @Test
  void repairsAChunkFromTwoPiecesOnOneHost() {
    leaveTwoPiecesOnOneHost(false);

    BegunRepair repair = beginRepair();
    assertThat(repair.getLiveMask()).isEqualTo(0b11);
    assertThat(repair.getRecord().getHostIdsList()).containsExactly(1, 1, 3, 4);
    assertThat(fixture.commitRepair(fixture.storeChunk(1, 100, 0, 0, 5, 6))).isEqualTo(2);
    assertThat(fixture.shard.countUnavailableChunks()).isZero();
    fixture.interceptor = (_, _, _) -> null;
    fixture.setOnline(true, 2);
    assertThat(fixture.countValidPieces()).isEqualTo(4);
  }

  @Test
  void offersRepairNoDamagedSecondPiece() {
    leaveTwoPiecesOnOneHost(true);

    assertThat(beginRepair().hasRecord()).isFalse();
  }

  @Test
  void keepsTheLocationOfAnIntactPieceIfOneFrameOfItsCopyIsDamaged() {
    assertThat(fixture.commitFile("large", fixture.storeChunk(2, 400_000, 1, 2, 3, 4))).isEmpty();
    fixture.storeChunk(1, 100, 5);
    fixture.storeChunk(2, 400_000, 6);
    fixture.setOnline(false, 1);
    fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    // Only a read of the whole piece sees the damage.
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("readPiece") && hostId == 6 && (int) arguments.get(3) > 200_000
                ? CompletableFuture.completedFuture(new byte[(int) arguments.get(3)])
                : null;
    assertThat(fixture.runPass(Mode.RECONCILE, 0).getAdoptedPieces()).isOne();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 1, 1);
  }

  @Test
  void adoptsTheOtherPiecesOfAHostThatFailsOneRead() {
    fixture.saveFiles(2, 2);
    fixture.storeChunk(1, 100, 5);
    fixture.storeChunk(2, 100, 5);
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("readPiece") && arguments.contains(new PieceKey(0, 1, 0))
                ? CompletableFuture.failedFuture(
                    new HostException(HostException.Code.TIMEOUT, "injected"))
                : null;
    fixture.setOnline(false, 1, 2, 3);
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 1, 1, 0, 0);
  }

  @Test
  void searchesAgainWhileAChunkStaysUnavailable() {
    fixture.storeChunk(1, 100, 0, 5);
    fixture.setOnline(false, 1, 2, 3);
    fixture.interceptor =
        (method, hostId, _) ->
            method.equals("retainPieces")
                ? CompletableFuture.completedFuture(
                    new InventoryClient.InventoryPage(0, List.of(), 0))
                : null;
    fixture.reconcileHosts();
    assertThat(fixture.shard.countUnavailableChunks()).isOne();
    fixture.interceptor = (_, _, _) -> null;
    fixture.reconcileHosts();
    assertThat(fixture.shard.countUnavailableChunks()).isZero();
  }

  @Test
  void selectsEveryUnavailableChunkInSomeSearch() {
    assertThat(
            IntStream.range(0, 200)
                .flatMap(_ -> IntStream.of(AdoptableChunks.selectChunks(new int[] {0, 1, 2}, 1)))
                .distinct())
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchesAfterARestoreOnceTheShardHasAppliedTheOutage(boolean leaderChanges) {
    restoreBeforeOutageIsApplied();
    if (leaderChanges) {
      fixture.setLeading(false);
      fixture.setLeading(true);
    }
    fixture.reconcileHosts();
    fixture.applyHostEvents();
    fixture.reconcileHosts();
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 1);
  }

  @Test
  void searchesAfterARestoreWhileTheShardLagsBehindChurn() {
    restoreBeforeOutageIsApplied();
    fixture.setOnline(false, 3);
    for (int step = 0; step < 4; step++) {
      fixture.applyHostEvents();
      fixture.setOnline(step % 2 != 0, 8);
      fixture.reconcileHosts();
    }
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 1, 0);
  }

  /** The restored record names hosts 1 to 4. Hosts 1 and 2 are dead; 5 and 6 have their pieces. */
  private void restoreBeforeOutageIsApplied() {
    int backup = fixture.createBackup();
    fixture.setOnline(false, 1, 2);
    assertThat(fixture.commitRepair(fixture.storeChunk(1, 100, 5, 6))).isEqualTo(2);
    fixture.setOnline(true, 1, 2);
    fixture.restoreBackup(backup);
    fixture.stallRequests("listPieces", 1, 2);
    fixture.reconcileHosts();
    fixture.delaysHostEvents = true;
    fixture.setOnline(false, 1, 2);
  }

  private List<InventoryEntry> trashFirstPiece(HostRecord host, long fenceEpoch) {
    var entries = List.of(new InventoryEntry(1, 0, 0, false));
    return fixture
        .context
        .client()
        .trashPieces(host, 0, entries, fenceEpoch, false, Duration.ofSeconds(30))
        .join();
  }

  /** Host 1 holds the pieces 0 and 1, and the other holders are offline and serve no read. */
  private void leaveTwoPiecesOnOneHost(boolean secondPieceDamaged) {
    fixture.storeChunk(1, 100, 0, 1);
    fixture.interceptor =
        (method, hostId, arguments) -> {
          if (hostId >= 2 && hostId <= 4) {
            return CompletableFuture.failedFuture(SimulatedTasks.createTimeout());
          }
          return secondPieceDamaged
                  && method.equals("readPiece")
                  && arguments.contains(new PieceKey(0, 1, 1))
              ? CompletableFuture.completedFuture(new byte[(int) arguments.get(3)])
              : null;
        };
    fixture.setOnline(false, 2, 3, 4);
    fixture.runJobs(Duration.ofMinutes(1), Duration.ofSeconds(10));
  }

  private BegunRepair beginRepair() {
    var coordinator =
        new RepairCoordinator(
            fixture.shard,
            fixture.config,
            fixture.timeNanos::get,
            new AlertRegistry(),
            (_, _, _) -> {});
    fixture.runJobs(Duration.ofSeconds(3));
    var request = BeginRepairsRequest.newBuilder().addChunkIndexes(0).addGrantedHealths(1).build();
    return coordinator.beginRepairs(request, RefusingHosts.NONE).getRepairs(0);
  }
}
