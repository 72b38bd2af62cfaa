package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.metadata.maintenance.inventory.InventoryPass;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GarbageCollectionTest {
  private MaintenanceFixture fixture;

  @BeforeEach
  void startFixture(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 10);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void convergesToTheReferencedPieces() {
    fixture.commitFile("file-1", fixture.storeChunk(101, 100, 5, 6, 7, 8));
    fixture.deleteFile("file-2");
    NewChunk abandonedUpload = fixture.storeChunk(102, 100, 1, 2, 3, 4);
    // A hedged write leaves a second copy of a piece.
    fixture.storeChunk(3, 100, 8);
    // A host returns after its piece was replaced.
    fixture.setOnline(false, 1);
    assertThat(fixture.commitRepair(fixture.storeChunk(4, 100, 5))).isOne();
    NewChunk pausedRepair = fixture.storeChunk(5, 100, 6);
    fixture.setOnline(true, 1);

    assertThat(fixture.runPass(Mode.DRY_RUN, 0).getTrashedPieces()).isEqualTo(15);
    assertThat(fixture.countStoredPieces()).isEqualTo(51);
    assertThat(fixture.runPass(Mode.COLLECT, 4).getTrashedPieces()).isEqualTo(4);
    assertThat(fixture.context.alerts().listAlerts()).hasSize(1);
    assertThat(fixture.runPass(Mode.COLLECT, 0).getTrashedPieces()).isEqualTo(11);
    assertThat(fixture.context.alerts().listAlerts()).isEmpty();

    fixture.setOnline(false, 1);
    assertThat(fixture.commitRepair(pausedRepair)).isZero();
    assertThat(fixture.commitFile("late", abandonedUpload)).isNotEmpty();
    assertThat(fixture.countStoredPieces()).isEqualTo(36);
    assertThat(fixture.countValidPieces()).isEqualTo(36);
  }

  @Test
  void keepsWritesThatAreInProgressDuringAScheduledPass() {
    fixture.deleteFile("file-1");
    NewChunk beforeEpoch = fixture.storeChunk(101, 100, 1, 2, 3, 4);
    advanceCollection(Duration.ofHours(1));
    NewChunk afterEpoch = fixture.storeChunk(102, 100, 1, 2, 3, 4);
    advanceCollection(Duration.ofSeconds(60));
    assertThat(fixture.commitFile("before", beforeEpoch)).isEmpty();
    advanceCollection(Duration.ofSeconds(1));
    assertThat(fixture.commitFile("after", afterEpoch)).isEmpty();
    assertThat(fixture.countStoredPieces()).isEqualTo(44);
    assertThat(fixture.countValidPieces()).isEqualTo(44);
  }

  @Test
  void trashesNoReferencedPieceWhenAPassIsInterrupted() {
    fixture.deleteFile("file-1");
    long fence = fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    Runnable readError =
        () -> {
          throw new UncheckedIOException(new IOException("injected read error"));
        };
    for (Runnable interruption : List.of(readError, () -> fixture.setLeading(false))) {
      fixture.scanListener = () -> fixture.scanListener = interruption;
      var options = new InventoryPass.Options(Mode.COLLECT, fence, 1000, 20, 0);
      assertThatThrownBy(
              () -> fixture.inventory.startPass(options, fixture.listReachableHosts()).join())
          .hasMessageFindingMatch("injected|does not lead");
      assertThat(fixture.countStoredPieces()).isEqualTo(38);
    }
    fixture.scanListener = () -> {};
    fixture.setLeading(true);
    fixture.runPass(Mode.COLLECT, 0);
    assertThat(fixture.countStoredPieces()).isEqualTo(36);
    assertThat(fixture.countValidPieces()).isEqualTo(36);
  }

  @Test
  void countsMissingPiecesThatAreAlreadyMarked() {
    fixture.injectFault(1, HostFault.Action.DROP_PIECES, 1);
    assertThat(fixture.runPass(Mode.RECONCILE, 0).getMissingPieces()).isEqualTo(10);
    assertThat(fixture.runPass(Mode.DRY_RUN, 0).getMissingPieces()).isEqualTo(10);
  }

  @Test
  void scansOnceWhenReferencesExceedMemory() {
    assertThat(collectAndCountScans(InventoryPass.MAX_SPILL_FRACTION)).isEqualTo(1);
  }

  @Test
  void scansRepeatedlyWithoutDiskSpace() {
    assertThat(collectAndCountScans(0)).isGreaterThan(1);
  }

  private int collectAndCountScans(double maxSpillFraction) {
    fixture.deleteFile("file-1");
    long fence = fixture.shard.fenceEpochs(fixture.shard.advanceWriteEpoch().join()).join();
    var scanCount = new AtomicInteger();
    fixture.scanListener = scanCount::incrementAndGet;
    var options = new InventoryPass.Options(Mode.COLLECT, fence, 1000, 7, maxSpillFraction);
    var report = fixture.inventory.startPass(options, fixture.listReachableHosts()).join();
    fixture.scanListener = () -> {};
    assertThat(report.getReferencedPieces()).isEqualTo(36);
    assertThat(report.getTrashedPieces()).isEqualTo(4);
    assertThat(fixture.countValidPieces()).isEqualTo(36);
    return scanCount.get();
  }

  @Test
  void losesNoSavedPieceWhileFilesAreOverwrittenConcurrently() {
    var overwrites =
        CompletableFuture.runAsync(() ->
            IntStream.range(100, 300)
                .forEach(id ->
                    fixture.commitFile(
                        "file-" + (id % 10 + 1), fixture.storeChunk(id, 100, 3, 4, 5, 6))));
    while (!overwrites.isDone()) {
      assertThat(fixture.runPass(Mode.COLLECT, 0).getRestoredPieces()).isZero();
    }
    overwrites.join();
    assertThat(fixture.countValidPieces()).isEqualTo(40);
    fixture.runPass(Mode.COLLECT, 0);
    assertThat(fixture.countStoredPieces()).isEqualTo(40);
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 10);
  }

  @Test
  void recoversTrashedAndMovedPiecesAfterAMetadataRestore() {
    fixture.commitFile("deleted", fixture.storeChunk(101, 100, 5, 6, 7, 8));
    int backup = fixture.createBackup();
    fixture.deleteFile("deleted");
    fixture.setOnline(false, 1, 2, 3, 4);
    for (int id = 1; id <= 10; id++) {
      assertThat(fixture.commitRepair(fixture.storeChunk(id, 100, 5, 6, 7, 8))).isEqualTo(4);
    }
    fixture.deleteFile("file-1");
    assertThat(fixture.runPass(Mode.COLLECT, 0).getTrashedPieces()).isEqualTo(8);

    // The restored cluster finds hosts 1 to 4 offline only after its first reconciliation.
    fixture.setOnline(true, 1, 2, 3, 4);
    fixture.restoreBackup(backup);
    fixture.reconcileHosts();
    fixture.setOnline(false, 1, 2, 3, 4);
    fixture.reconcileHosts();
    fixture.runPass(Mode.COLLECT, 0);
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 11);
    assertThat(fixture.countValidPieces()).isEqualTo(44);
  }

  @Test
  void searchesForAChunkThatBecomesUnavailableWhileAnotherIsRecovered() {
    for (int id = 2; id <= 10; id++) {
      fixture.deleteFile("file-" + id);
    }
    fixture.commitFile("degraded", fixture.storeChunk(101, 100, 1, 2, 3));
    fixture.storeChunk(101, 100, 5, 6, 7, 8);
    fixture.storeChunk(1, 100, 5, 6, 7, 8);
    fixture.setOnline(false, 1, 2);

    // The unavailable chunk count is 1 before this pass and after it.
    fixture.scanListener = () -> fixture.setOnline(false, 3, 4);
    fixture.reconcileHosts();
    fixture.scanListener = () -> {};
    fixture.reconcileHosts();

    assertThat(fixture.getHistogram()).containsExactly(0, 0, 0, 0, 2);
  }

  @Test
  void reconcilesAllOtherHostsWhileOneIsBlocked() throws Exception {
    fixture.addHosts(32);
    List<HostRecord> hosts = fixture.getSnapshot().getHosts();
    var otherHostsStarted = new CountDownLatch(hosts.size() - 1);
    var blockedHostReleased = new CompletableFuture<Void>();
    fixture.hostLookupListener =
        hostId -> {
          if (hostId == 1) {
            blockedHostReleased.join();
          } else {
            otherHostsStarted.countDown();
          }
        };

    var report = fixture.inventory.startPass(InventoryPass.Options.RECONCILE, hosts);
    boolean allStarted = otherHostsStarted.await(30, TimeUnit.SECONDS);
    blockedHostReleased.complete(null);

    assertThat(report.join().getCheckedHosts()).isEqualTo(hosts.size());
    assertThat(allStarted).isTrue();
  }

  private void advanceCollection(Duration duration) {
    fixture.timeNanos.addAndGet(duration.toNanos());
    fixture.inventory.collectIfDue();
    fixture.awaitIdleTasks();
  }
}
