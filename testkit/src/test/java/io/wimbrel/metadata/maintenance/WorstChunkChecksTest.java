package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Host 1 has a piece of each chunk. A chunk is safe with three live pieces. */
class WorstChunkChecksTest {
  private static final long CORRUPT_CHUNK_ID = 45;

  @AutoClose private final MaintenanceFixture fixture;
  private final List<Long> checkedChunkIds = new CopyOnWriteArrayList<>();
  private volatile long corruptChunkId;
  private volatile Duration readDuration = Duration.ZERO;

  WorstChunkChecksTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 40);
    for (int id = 41; id <= 64; id++) {
      var chunk = fixture.storeChunk(id, 100, 1, 2, id > 60 ? 6 : 3, 5);
      assertThat(fixture.commitFile("file-" + id, chunk)).isEmpty();
    }
    fixture.reconcileHosts();
    // As on a link that repair saturates, no read of a lower class is answered.
    fixture.interceptor =
        (method, hostId, arguments) -> {
          if (!method.equals("readPiece") || hostId != 1) {
            return null;
          }
          if (!arguments.contains(PieceChecker.URGENT_PRIORITY)) {
            return fixture.createStalledResponse();
          }
          long chunkId = ((PieceKey) arguments.get(1)).chunkId();
          checkedChunkIds.add(chunkId);
          fixture.timeNanos.addAndGet(readDuration.toNanos());
          return chunkId == corruptChunkId
              ? CompletableFuture.completedFuture(new byte[(int) arguments.get(3)])
              : null;
        };
  }

  @Test
  void checksEachEndangeredChunkOnceAndTheWorstFirstAfterOneCorruptPiece() {
    corruptChunkId = CORRUPT_CHUNK_ID;
    fixture.setOnline(false, 5, 6);

    reportPiece(true);
    fixture.runJobs(Duration.ofSeconds(20));

    assertThat(checkedChunkIds.subList(0, 4)).containsExactlyInAnyOrder(61L, 62L, 63L, 64L);
    assertThat(checkedChunkIds)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(41, 64).boxed().toList());
    assertThat(fixture.getHistogram()).containsExactly(0, 0, 5, 20, 39);
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isFalse();
  }

  @Test
  void keepsTheValidPiecesOfAHostWhoseSweepEndsSoon() {
    fixture.injectFault(1, Action.CORRUPT, 0.5);
    fixture.setOnline(false, 5);

    reportPiece(true);
    fixture.runJobs(Duration.ofSeconds(2));

    assertThat(fixture.getHistogram()[2]).isBetween(5L, 23L);
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isFalse();
  }

  @Test
  void quarantinesACorruptHostWhoseSweepIsSlow() {
    readDuration = Duration.ofSeconds(1);
    fixture.injectFault(1, Action.CORRUPT, 1);
    fixture.setOnline(false, 5);

    reportPiece(true);
    fixture.runJobs(Duration.ofSeconds(2));

    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isTrue();
  }

  @Test
  void leavesMissingPiecesToTheListingInsteadOfQuarantiningTheHost() {
    readDuration = Duration.ofSeconds(1);
    fixture.injectFault(1, Action.DROP_PIECES, 1);
    fixture.setOnline(false, 5);
    var otherRequests = fixture.interceptor;
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("listPieces")
                ? CompletableFuture.failedFuture(SimulatedTasks.createTimeout())
                : otherRequests.interceptRequest(method, hostId, arguments);

    fixture.updateHost(HostChange.newBuilder().setHostId(1).setFailedAuditCount(1).build());
    fixture.runJobs(Duration.ofSeconds(3));

    assertThat(fixture.getHistogram()).containsExactly(0, 0, 24, 0, 40);
    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isFalse();
  }

  @Test
  void suspectsNoHostForAMissingPiece() {
    reportPiece(false);
    fixture.runJobs(Duration.ofSeconds(3));

    assertThat(HostConditions.isSuspect(fixture.getHost(1))).isFalse();
  }

  private void reportPiece(boolean corrupt) {
    PieceLocation piece =
        PieceLocation.readHostPieces(
                fixture.shard, ReadPurpose.AUDIT, fixture.getHost(1), new int[] {0})
            .getFirst();
    fixture
        .shard
        .reportPieces(List.of(piece.toReport(false).toBuilder().setCorrupt(corrupt).build()))
        .join();
  }
}
