package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.ShardChange;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid and invalid histories for safe_replacement and for lost chunks. */
final class SafeReplacementTest {
  private final TestHistory history;

  SafeReplacementTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void acceptsConfirmedReplacementAndLaterCollection() {
    beginRepair();
    history.replacePieces(1, 0, 4);
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 5);
    CheckResult result = history.assertViolations();
    assertEquals(1, result.repairedChunks());
    assertEquals(500, result.repairBytes());
  }

  @Test
  void rejectsCommitBeforeConfirmation() {
    beginRepair();
    history.commitReplacement(1, 1, List.of(31));
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 0, 31);
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsCommitOfCollectedPiece() {
    beginRepair();
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 0, 31);
    history.changePiece(HostPiecesChanged.Change.TRASHED, 1, 0, 31);
    history.commitReplacement(1, 1, List.of(31));
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsDeletionBeforeCommit() {
    beginRepair();
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 1);
    history.replacePieces(1, 0, 4);
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsReplacementOfLivePiece() {
    beginRepair();
    history.replacePieces(1, 5, 5);
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void acceptsReplacementOfDrainingPiece() {
    beginRepair();
    history.commitStatuses(6, 6, HostStatus.newBuilder().setOnline(true).setDraining(true));
    history.replacePieces(1, 5, 5);
    history.assertViolations();
  }

  @Test
  void acceptsReleaseAndCollectionOfSurplusPiece() {
    addPiecesBeforeHostsReturn();
    history.commitReplacement(1, 1, List.of(0));
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 1);

    assertEquals(500, history.assertViolations().repairBytes());
  }

  @Test
  void rejectsReleaseBelowTotalPieces() {
    addPiecesBeforeHostsReturn();
    history.commitOnline(6, 10, false);
    history.commitReplacement(1, 1, List.of(0));

    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsCollectionOfRecordedSurplusPiece() {
    addPiecesBeforeHostsReturn();
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 1);

    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsSecondPieceOnOneHost() {
    beginRepair();
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 0, 30);
    history.commitReplacement(1, 1, List.of(30));
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void countsChunkLostToChurnAfterOutage() {
    history.addChunk(1, 30);
    history.startHostFault("hosts_offline", 1, 20);
    history.startHostFault("churn", 21, 21);
    assertEquals(1, history.assertViolations(Rule.NO_LOSS).lostChunks());
  }

  @Test
  void reportsChunkDestroyedByOutageAsUnrecoverable() {
    history.addChunk(1, 30);
    history.startHostFault("hosts_offline", 1, 21);
    assertEquals(1, history.assertViolations().unrecoverableChunks());
  }

  @Test
  void removesLaterPiecesFromOldHostDisk() {
    history.addChunk(1, 30);
    history.killProcesses("old", "host-0").run();
    assertEquals(30, history.assertViolations().undetectedBadPieces());
  }

  private void addPiecesBeforeHostsReturn() {
    beginRepair();
    for (int piece = 30; piece < 35; piece++) {
      history.changePiece(HostPiecesChanged.Change.STORED, 1, piece, piece + 1);
    }
    history.commitReplacement(1, 0b11111L << 30, List.of(31, 32, 33, 34, 35));
    history.commitOnline(1, 5, true);
  }

  private void beginRepair() {
    history.addChunk(1, 30);
    history.commitOnline(1, 5, false);
    history.beginRepair(1, 25);
  }

  @Test
  void checksEachCommitOfABatchAgainstThePreviousOne() {
    history.addChunk(2, 25);
    history.beginRepair(2, 25);
    var batch = PiecesReplaced.newBuilder();
    for (int piece : List.of(25, 26)) {
      history.changePiece(HostPiecesChanged.Change.STORED, 2, piece, 50);
      batch.addChunkIds(2).addChunkIndexes(2).addPieceMasks(1L << piece).addHostIds(50);
    }
    history.commitChange(ShardChange.newBuilder().setPiecesReplaced(batch));
    assertThat(history.assertViolations(Rule.SAFE_REPLACEMENT).violations())
        .singleElement()
        .asString()
        .contains("are both on host 50");
  }
}
