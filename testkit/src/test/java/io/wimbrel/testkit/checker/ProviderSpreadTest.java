package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid and invalid histories of a chunk that has 15 pieces at each of two providers. */
final class ProviderSpreadTest {
  private final TestHistory history;

  ProviderSpreadTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    assignProvider(1, 15, 1);
    assignProvider(16, 60, 2);
    history.addChunk(1, 30);
  }

  @Test
  void acceptsChunkThatCannotBeSpreadFurther() {
    history.advanceTime(61);
    history.assertViolations();
  }

  @Test
  void rejectsMisplacedChunkThatNeverStarts() {
    assignProvider(31, 60, 3);
    history.advanceTime(61);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void rejectsStartAheadOfLessHealthyMisplacedChunk() {
    assignProvider(31, 60, 3);
    history.addChunk(2, 28);
    history.advanceTime(61);
    history.grantChunk(1, 30);
    history.assertViolations(Rule.NO_STALL, Rule.PRIORITY_ORDER);
  }

  @Test
  void acceptsPostponementAfterFailedMove() {
    assignProvider(31, 60, 3);
    history.endGrant(history.beginRepair(1, 30), GrantOutcome.GRANT_OUTCOME_FAILED);
    history.advanceTime(61);
    history.assertViolations();
  }

  @Test
  void acceptsReportThatOmitsMisplacedChunk() {
    assignProvider(31, 60, 3);
    history.advanceTime(11);
    history.reportShard(255, List.of());
    history.assertViolations();
  }

  @Test
  void rejectsReportThatOmitsDrainingChunkBehindMisplacedOne() {
    assignProvider(31, 60, 3);
    List<Integer> hostIds = TestHistory.listRange(2, 31);
    hostIds.forEach(id -> history.changePiece(HostPiecesChanged.Change.STORED, 2, id - 2, id));
    history.commitChunk(2, hostIds);
    history.commitStatuses(
        31, 31, HostStatus.newBuilder().setOnline(true).setProviderId(3).setDraining(true));
    history.advanceTime(11);
    history.reportShard(255, List.of());
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsMoveToLessUsedProvider() {
    assignProvider(31, 60, 3);
    history.beginRepair(1, 30);
    history.replacePieces(1, 0, 4);
    history.assertViolations();
  }

  @Test
  void rejectsMoveToEquallyUsedProvider() {
    history.beginRepair(1, 30);
    history.replacePieces(1, 0, 0);
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  private void assignProvider(int firstHostId, int lastHostId, int providerId) {
    history.commitStatuses(
        firstHostId, lastHostId, HostStatus.newBuilder().setOnline(true).setProviderId(providerId));
  }
}
