package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid and invalid histories in which reconciliation adopts a piece. */
final class AdoptionTest {
  private final TestHistory history;

  AdoptionTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void acceptsAdoptedPieceWithoutCountingRepair() {
    addChunk(9);
    adoptPiece(31);
    assertEquals(0, history.assertViolations().repairedChunks());
  }

  @Test
  void rejectsCommitThatNeitherWorkerNorAdoptionExplains() {
    addChunk(9);
    adoptPiece(32);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void rejectsAdoptionForChunkThatWasNeverUnavailable() {
    addChunk(10);
    adoptPiece(31);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsAdoptionForRecoverableChunkAfterFence() {
    addChunk(10);
    history.commitFence();
    storePiece(32);
    adoptPiece(31);
    history.assertViolations();
  }

  @Test
  void rejectsAdoptionOfPieceWrittenAfterFence() {
    addChunk(10);
    history.commitFence();
    storePiece(32);
    proposePiece(32);
    history.commitReplacement(1, 1L << 29, List.of(32));
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsAdoptionOfWriteThatKillInterrupted() {
    addChunk(9);
    history.killProcesses("same", "host-0").run();
    proposePiece(32);
    history.commitReplacement(1, 1L << 29, List.of(32));
    history.assertViolations();
  }

  @Test
  void rejectsAdoptionOfUnrecordedPieceIfKillPrecededUpload() {
    history.killProcesses("same", "host-0").run();
    addChunk(9);
    proposePiece(32);
    history.commitReplacement(1, 1L << 29, List.of(32));
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsSecondCommitOfOneProposal() {
    addChunk(9);
    adoptPiece(31);
    history.commitOnline(31, 31, false);
    history.commitReplacement(1, 1L << 29, List.of(31));
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsRepairWhosePieceWasAlsoProposed() {
    addRecoveredChunk();
    int grantId = history.beginRepair(1, 10);
    storePiece(31);
    adoptPiece(31);
    history.finishRepair(grantId);
    assertEquals(0, history.assertViolations().repairedChunks());
  }

  @Test
  void rejectsRepairWhoseWorkerStoredAnotherPiece() {
    addRecoveredChunk();
    int grantId = history.beginRepair(1, 10);
    storePiece(32);
    adoptPiece(31);
    history.finishRepair(grantId);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void rejectsRepairWhosePieceWasStoredBeforeItsGrant() {
    addRecoveredChunk();
    storePiece(31);
    history.advanceTime(1);
    int grantId = history.beginRepair(1, 10);
    adoptPiece(31);
    history.finishRepair(grantId);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void rejectsRepairWhosePieceWasOnlyProposed() {
    addRecoveredChunk();
    int grantId = history.beginRepair(1, 10);
    proposePiece(31);
    adoptPiece(31);
    history.finishRepair(grantId);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsAdoptionThatDisplacesPieceOfUnavailableChunk() {
    addChunk(9);
    displaceFirstPiece();
    history.assertViolations();
  }

  @Test
  void rejectsAdoptionThatDisplacesLivePieceOfRecoverableChunk() {
    addRecoveredChunk();
    displaceFirstPiece();
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  private void displaceFirstPiece() {
    storePiece(1);
    proposePiece(1);
    history.commitReplacement(1, 1 | 1L << 29, List.of(0, 1));
  }

  private void addChunk(int health) {
    history.addChunk(1, 25);
    history.commitOnline(health + 1, 25, false);
    history.countReads("metadata-0", 1);
    storePiece(31);
    history.advanceTime(1);
  }

  private void addRecoveredChunk() {
    addChunk(9);
    history.commitOnline(10, 10, true);
  }

  /** Commits the piece on host 31, with a proposal that names proposedHostId. */
  private void adoptPiece(int proposedHostId) {
    proposePiece(proposedHostId);
    history.commitReplacement(1, 1L << 29, List.of(31));
  }

  private void storePiece(int hostId) {
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 29, hostId);
  }

  private void proposePiece(int hostId) {
    history.addEvent(
        "metadata-0",
        PieceAdoptionProposed.newBuilder().setChunkId(1).setPieceIndex(29).setHostId(hostId));
  }
}
