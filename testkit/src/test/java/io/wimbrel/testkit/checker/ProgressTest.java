package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stall rule and the timing figures. */
final class ProgressTest {
  private final TestHistory history;

  ProgressTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void excusesReadsButNoStallWhenOnlyGatewaysLoseHosts() {
    partitionProcesses("gateway", "host-0");
    failReadAndStall();
    assertEquals(
        1, history.assertViolations(Rule.NO_STALL).series().health().getLast().histogram().get(25));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "scheduler", "worker"})
  void excusesNothingWhenRoleLosesOneMetadataNode(String role) {
    partitionProcesses(role, "metadata-0");
    failReadAndStall();
    history.assertViolations(Rule.DURABLE_UPLOAD, Rule.NO_STALL);
  }

  @Test
  void excusesOnlyReadsWhenGatewaysLoseTwoMetadataNodes() {
    partitionProcesses("gateway", "metadata-0", "metadata-1");
    failReadAndStall();
    history.assertViolations(Rule.NO_STALL);
  }

  private void failReadAndStall() {
    history.addChunk(1, 25);
    history.putFile("a", 1);
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.advanceTime(31);
  }

  private void partitionProcesses(String fromRole, String... processNames) {
    history.addEvent(
        "runner",
        ScenarioProcessFault.newBuilder()
            .setAction("process_partition")
            .addAllProcessNames(List.of(processNames))
            .addFromRoles(fromRole)
            .setPhase(ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING));
  }

  @Test
  void rejectsThirtySecondsWithoutCommit() {
    history.addChunk(1, 25);
    history.advanceTime(31);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void rejectsEndlessRetries() {
    history.addChunk(1, 25);
    for (int attempt = 0; attempt < 35; attempt++) {
      int grantId = history.grantChunk(1, 25);
      history.advanceTime(1);
      history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_FAILED);
    }
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void acceptsCommitsEveryTwentySeconds() {
    history.addChunk(1, 20);
    history.addChunk(2, 25);
    history.advanceTime(20);
    history.beginRepair(1, 20);
    history.replacePieces(1, 20, 29);
    history.advanceTime(20);
    history.assertViolations();
  }

  @Test
  void acceptsBlockedChunk() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_full", 26, TestHistory.HOST_COUNT);
    history.advanceTime(40);
    history.assertViolations();
  }

  @Test
  void rejectsStallWithOneAcceptingHost() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_full", 27, TestHistory.HOST_COUNT);
    history.advanceTime(40);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void measuresCommitGapWithoutWorker() {
    history.addChunk(1, 25);
    history.advanceTime(5);
    Runnable restart = history.killProcesses("same", "worker-0");
    history.advanceTime(40);
    restart.run();
    history.beginRepair(1, 25);
    history.replacePieces(1, 25, 29);
    assertEquals(40.0, history.assertViolations().commitGaps().getFirst().maxGapS());
  }

  @Test
  void measuresOutageFromInjection() {
    history.addChunk(1, 30);
    history.advanceTime(10);
    history.startHostFault("hosts_offline", 1, 19);
    history.advanceTime(5);
    history.commitOnline(1, 19, false);
    history.advanceTime(1);
    history.beginRepair(1, 11);
    history.advanceTime(1);
    history.replacePieces(1, 0, 7);
    history.advanceTime(1);
    history.replacePieces(1, 8, 8);
    history.advanceTime(1);
    history.replacePieces(1, 9, 18);
    CheckResult result = history.assertViolations();
    assertEquals(5.0, result.detectionS());
    assertEquals(8.0, result.timeToSafetyS().getFirst());
    assertEquals(9.0, result.drainS());
    assertEquals(3.0, result.repairP99S());
    assertEquals(1, result.maxStartedChunks());
    assertEquals(1.0, result.staleHealth().getFirst().startDelayS());
    assertEquals(3.0, result.staleHealth().getFirst().safetyDelayS());
  }

  @Test
  void reportsNoSafetyForUndetectedOutage() {
    history.addChunk(1, 30);
    history.startHostFault("hosts_offline", 1, 11);
    history.killProcesses("same", "host-0").run();
    history.advanceTime(20);
    CheckResult result = history.assertViolations();
    assertNull(result.timeToSafetyS().getFirst());
    assertNull(result.drainS());
    assertEquals(20.0, result.detectionS());
  }

  @Test
  void reportsStartBeforeDetectionAsInconclusive() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_offline", 1, 14);
    history.grantChunk(1, 25);
    history.commitOnline(1, 14, false);
    assertEquals("inconclusive", history.assertViolations().staleHealth().getFirst().result());
  }

  @Test
  void reportsLateStartOfWorstChunk() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_offline", 1, 14);
    history.commitOnline(1, 14, false);
    history.advanceTime(3);
    history.beginRepair(1, 11);
    history.replacePieces(1, 0, 13);
    assertEquals("missed", history.assertViolations().staleHealth().getFirst().result());
  }

  @Test
  void reportsBlockedWorstChunkAsInconclusive() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_full", 26, TestHistory.HOST_COUNT);
    history.startHostFault("hosts_offline", 1, 14);
    history.commitOnline(1, 14, false);
    history.advanceTime(20);
    assertEquals("inconclusive", history.assertViolations().staleHealth().getFirst().result());
  }

  @Test
  void measuresChunkThatTiesForWorst() {
    TestHistory.listRange(1, 2).forEach(chunkId -> history.addChunk(chunkId, 24));
    TestHistory.listRange(3, 9).forEach(chunkId -> history.addChunk(chunkId, 25));
    history.startHostFault("hosts_offline", 1, 13);
    history.commitOnline(1, 13, false);
    history.advanceTime(1);
    history.beginRepair(1, 11);
    history.replacePieces(1, 0, 12);
    assertEquals(
        List.of(new CheckResult.StaleHealth("met", 11, 1.0, 1.0, 9, 8)),
        history.assertViolations().staleHealth());
  }
}
