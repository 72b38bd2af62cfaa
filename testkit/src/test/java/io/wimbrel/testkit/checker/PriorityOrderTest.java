package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ShardSilentEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid and invalid histories for priority_order. Most of them also stall. */
final class PriorityOrderTest {
  private final TestHistory history;

  PriorityOrderTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void acceptsInversionBelowSixtySeconds() {
    addChunks();
    history.advanceTime(59);
    history.grantChunk(2, 24);
    assertInversion(59, 0);
  }

  @Test
  void rejectsInversionAboveSixtySeconds() {
    addChunks();
    history.advanceTime(61);
    history.grantChunk(2, 24);
    assertInversion(61, 1);
  }

  @Test
  void excusesOnlyAGrantThatWasNeverSent() {
    addChunks();
    history.advanceTime(61);
    history.endGrant(history.grantChunk(2, 24), GrantOutcome.GRANT_OUTCOME_LOST);
    history.advanceTime(10);
    history.endGrant(history.grantChunk(2, 24), GrantOutcome.GRANT_OUTCOME_WITHDRAWN);
    assertInversion(61, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsAWithdrawnGrantThatAWorkerAccepted(boolean acceptedFirst) {
    addChunks();
    int grantId = history.grantChunk(2, 24);
    if (acceptedFirst) {
      history.receiveGrant(grantId, false);
    }
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_WITHDRAWN);
    if (!acceptedFirst) {
      history.receiveGrant(grantId, false);
    }
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void ignoresHealthClaimedByScheduler() {
    addChunks();
    history.advanceTime(61);
    history.grantChunk(2, 11);
    assertInversion(61, 1);
  }

  @Test
  void acceptsEqualHealthAndStartedChunks() {
    addChunks();
    history.addChunk(3, 24);
    history.advanceTime(61);
    history.grantChunk(1, 20);
    history.grantChunk(2, 24);
    assertInversion(0, 0);
  }

  @Test
  void keepsKnownTimeAfterFailedAttempt() {
    addChunks();
    int grantId = history.grantChunk(1, 20);
    history.advanceTime(61);
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_FAILED);
    history.grantChunk(2, 24);
    assertInversion(61, 1);
  }

  @Test
  void keepsKnownTimeAfterFurtherDecrease() {
    addChunks();
    history.advanceTime(61);
    history.commitOnline(1, 1, false);
    history.grantChunk(2, 23);
    assertInversion(61, 1);
  }

  @Test
  void countsFromIncreaseThatFollowedRefill() {
    history.commitOnline(21, 24, false);
    addChunks();
    history.advanceTime(61);
    history.commitOnline(21, 24, true);
    history.advanceTime(0.5);
    history.grantChunk(2, 20);
    assertInversion(0.5, 0);
  }

  @Test
  void countsUnavailableChunkFromItsRecovery() {
    addChunks();
    history.commitOnline(1, 11, false);
    history.advanceTime(61);
    history.endGrant(history.grantChunk(2, 13), GrantOutcome.GRANT_OUTCOME_FAILED);
    history.commitOnline(1, 1, true);
    history.advanceTime(3);
    history.grantChunk(2, 14);
    assertInversion(3, 0);
  }

  @Test
  void countsDrainingChunkAsWaiting() {
    history.addChunk(1, 28);
    history.addChunk(2, 30);
    history.commitStatuses(1, 1, HostStatus.newBuilder().setOnline(true).setDraining(true));
    history.advanceTime(61);
    history.grantChunk(2, 30);
    assertInversion(61, 1);
  }

  @Test
  void expiresGrantsAtStartOfHigherTerm() {
    addChunks();
    history.grantChunk(1, 20);
    history.advanceTime(61);
    history.addSchedulerEvent(TermStartedEvent.newBuilder().setTerm(2));
    history.addSchedulerEvent(createGrant(2));
    assertInversion(61, 1);
  }

  @Test
  void countsChangeOnUnreachableShardFromItsNextReport() {
    history.killProcesses("same", "metadata-1", "metadata-2");
    silenceShard(255);
    addChunks();
    history.advanceTime(61);
    history.reportShard(20, List.of());
    history.advanceTime(1);
    history.grantChunk(2, 24);
    assertInversion(1, 0);
  }

  @Test
  void keepsLastReportOfUnreachableShard() {
    addChunks();
    history.killProcesses("same", "metadata-1");
    silenceShard(20);
    history.advanceTime(61);
    history.addSchedulerEvent(createGrant(1));
    assertInversion(61, 1);
  }

  @Test
  void ignoresSilenceWithoutFault() {
    silenceShard(255);
    addChunks();
    history.advanceTime(61);
    history.grantChunk(2, 24);
    assertInversion(61, 1);
  }

  @Test
  void rejectsAcceptedGrantOfFormerLeader() {
    addChunks();
    history.addSchedulerEvent(TermStartedEvent.newBuilder().setTerm(2));
    history.receiveGrant(history.grantChunk(1, 20), false);
    history.assertViolations(Rule.PRIORITY_ORDER);
  }

  @Test
  void acceptsDroppedGrantOfFormerLeader() {
    addChunks();
    history.addSchedulerEvent(TermStartedEvent.newBuilder().setTerm(2));
    history.receiveGrant(history.grantChunk(1, 20), true);
    history.assertViolations();
  }

  @Test
  void rejectsGrantAcceptedLate() {
    addChunks();
    int grantId = history.grantChunk(1, 20);
    history.advanceTime(11);
    history.receiveGrant(grantId, false);
    history.assertViolations(Rule.PRIORITY_ORDER);
  }

  @Test
  void rejectsStaleShardReport() {
    addChunks();
    history.advanceTime(11);
    history.reportShard(24, List.of());
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata-1", "scheduler-1"})
  void rejectsSilenceThatOutlastsFailover(String process) {
    grantAfterLongSilence(process);

    assertInversion(60.75, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata-1,metadata-2", "scheduler-0"})
  void acceptsSilenceWhileSchedulerCannotReachMajority(String processes) {
    grantAfterLongSilence(processes.split(","));

    assertInversion(0, 0);
  }

  @Test
  void rejectsStaleShardReportAfterFailover() {
    history.killProcesses("same", "metadata-1");
    history.advanceTime(20);

    rejectsStaleShardReport();
  }

  private void grantAfterLongSilence(String... killedProcesses) {
    history.killProcesses("same", killedProcesses);
    silenceShard(255);
    addChunks();
    history.advanceTime(81);
    history.grantChunk(2, 24);
  }

  private void addChunks() {
    history.addChunk(1, 20);
    history.addChunk(2, 24);
  }

  private void silenceShard(int lastMinimum) {
    history.reportShard(lastMinimum, List.of());
    history.addSchedulerEvent(ShardSilentEvent.newBuilder().setTerm(1));
  }

  private static ChunksGrantedEvent.Builder createGrant(long term) {
    return ChunksGrantedEvent.newBuilder()
        .setTerm(term)
        .addGrantIds(100)
        .addShardIds(0)
        .addChunkIndexes(2)
        .addHealths(24);
  }

  private void assertInversion(double expectedSeconds, long expectedViolationCount) {
    CheckResult result = history.checkHistory();
    assertEquals(expectedSeconds, result.maxInversionS());
    assertEquals(
        expectedViolationCount,
        requireNonNull(result.guarantees().get("priority_order")).violations());
  }
}
