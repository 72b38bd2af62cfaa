package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lost log excuses only the missing events of its own process, after its end. */
final class LostLogTest {
  private final TestHistory history;

  LostLogTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    history.addEvent(
        "runner", ScenarioHostsAdded.newBuilder().setProcessName("host-1").addHostIds(31));
    history.addChunk(1, 25);
    history.commitOnline(1, 1, false);
  }

  @Test
  void countsPieceOnLostHostAsUnchecked() {
    history.beginRepair(1, 24);
    history.loseProcess("host-1");
    history.commitReplacement(1, 1, List.of(31));
    assertEquals(
        new CheckResult.LostLogs(List.of("host-1"), 1, 0), history.assertViolations().lostLogs());
  }

  @Test
  void rejectsUnconfirmedPieceBeforeLoss() {
    history.beginRepair(1, 24);
    history.commitReplacement(1, 1, List.of(31));
    history.loseProcess("host-1");
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsUnconfirmedPieceOnAnotherHost() {
    history.beginRepair(1, 24);
    history.loseProcess("host-1");
    history.commitReplacement(1, 1, List.of(32));
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void countsGrantOfLostWorkerAsUnchecked() {
    assertEquals(
        1, repairWithoutWorkerEvents("worker-0").assertViolations().lostLogs().uncheckedGrants());
  }

  @Test
  void rejectsMissingEventsOfAnotherWorker() {
    repairWithoutWorkerEvents("gateway-0").assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsStaleReportDuringFailoverFromLostMetadataNode() {
    history.loseProcess("metadata-1");
    history.advanceTime(15);
    history.reportShard(255, List.of());
    history.assertViolations();
  }

  @Test
  void rejectsStaleReportAfterOneOfFiveNodesIsLostAndAnotherHasRestarted() {
    history.replicateEntry(5);
    int grantId = history.grantChunk(1, 24);
    history.advanceTime(21);
    history.loseProcess("metadata-1");
    history.killProcesses("same", "metadata-2").run();
    history.advanceTime(31);
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_LOST);
    history.reportShard(255, List.of());
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  private TestHistory repairWithoutWorkerEvents(String lostProcess) {
    int grantId = history.grantChunk(1, 24);
    history.loseProcess(lostProcess);
    history.countReads("metadata-0", 1);
    history.replacePieces(1, 0, 0);
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_REPAIRED);
    return history;
  }
}
