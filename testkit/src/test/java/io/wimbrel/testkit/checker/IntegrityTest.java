package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Histories with gaps, and histories whose processes contradict each other. */
final class IntegrityTest {
  private final TestHistory history;

  IntegrityTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void rejectsSequenceGap() {
    history.changePieces(HostPiecesChanged.Change.STORED, 1, 3);
    history.events.remove(history.events.size() - 2);
    history.assertViolations(Rule.COMPLETE_HISTORY);
  }

  @Test
  void rejectsMissingLogEntry() {
    history.addEvent(
        "metadata-1", ShardEntryApplied.newBuilder().setLogIndex(9).setPreviousLogIndex(8));
    history.assertViolations(Rule.COMPLETE_HISTORY);
  }

  @Test
  void rejectsUnfinishedHistory() {
    assertFalse(history.checkUnfinishedHistory().passed());
  }

  @Test
  void rejectsRequestWithoutResponse() {
    history.invokeOperation(ClientInvoked.Operation.GET, "");
    history.assertViolations(Rule.COMPLETE_HISTORY);
  }

  @Test
  void rejectsHistoryWithoutParameters() {
    history.events.removeFirst();
    assertThrows(IllegalArgumentException.class, history::checkHistory);
  }

  @Test
  void rejectsParallelListsOfUnequalLength() {
    history.addEvent("host-0", HostPiecesChanged.newBuilder().addDiskIds(1));
    assertThrows(IllegalArgumentException.class, history::checkHistory);
  }

  @Test
  void appliesEqualCopiesOfEntryOnce() {
    history.addChunk(1, 30);
    history.addEvent("metadata-1", history.events.getLast().message().toBuilder());
    history.assertViolations();
  }

  @Test
  void rejectsDivergentReplica() {
    history.addEvent("metadata-1", ShardEntryApplied.newBuilder().setLogIndex(1));
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void rejectsGrantThatNoSchedulerIssued() {
    history.receiveGrant(5, false);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void rejectsRepairWithoutWorkerEventsOrReadCounts() {
    history.addChunk(1, 25);
    history.replacePieces(1, 25, 29);
    history.assertViolations(Rule.CONSISTENT_HISTORY, Rule.COMPLETE_HISTORY);
  }

  @Test
  void rejectsSuccessfulOutcomeWithoutCommit() {
    history.addChunk(1, 25);
    int grantId = history.beginRepair(1, 25);
    history.finishRepair(grantId);
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }
}
