package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.protocol.v1.ChunksDequeuedEvent;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.RefillAbandonedEvent;
import io.wimbrel.protocol.v1.RefillRequestedEvent;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid and invalid histories for bounded_queue and bounded_reads. */
final class BoundsTest {
  private final TestHistory history;

  BoundsTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void acceptsFullQueueWithEvictions() {
    reserveCapacity(1000);
    history.addSchedulerEvent(RefillAbandonedEvent.newBuilder().setTerm(1));
    reserveCapacity(1000);
    history.reportShard(20, TestHistory.listRange(1, 1000));
    history.addSchedulerEvent(
        ChunksDequeuedEvent.newBuilder().setTerm(1).addShardIds(0).addChunkIndexes(7));
    reserveCapacity(1);
    assertEquals(1000, history.assertViolations().maxQueuedChunks());
  }

  @Test
  void countsRefillsInTransit() {
    history.reportShard(20, TestHistory.listRange(1, 1000));
    reserveCapacity(1);
    history.assertViolations(Rule.BOUNDED_QUEUE);
  }

  @Test
  void rejectsRefillAboveBoundDespiteSmallReservation() {
    reserveCapacity(10);
    history.reportShard(20, TestHistory.listRange(1, 1001));
    history.assertViolations(Rule.BOUNDED_QUEUE);
  }

  @Test
  void acceptsFourReadsPerRepair() {
    repairChunk();
    history.countReads("metadata-0", 4);
    assertEquals(4, history.assertViolations().metadataReadsPerRepair());
  }

  @Test
  void sumsReadsOfAllLeaders() {
    repairChunk();
    history.countReads("metadata-0", 3);
    history.countReads("metadata-1", 2);
    history.assertViolations(Rule.BOUNDED_READS);
  }

  @Test
  void rejectsReadsWithoutRepairs() {
    history.countReads("metadata-0", 5);
    history.assertViolations(Rule.BOUNDED_READS);
  }

  @Test
  void countsTheCommitsOfOneGrantAsOneRepair() {
    history.addChunk(1, 15);
    history.beginRepair(1, 15);
    history.replacePieces(1, 15, 26);
    history.replacePieces(1, 27, 29);
    history.countReads("metadata-0", 5);
    assertEquals(2, history.assertViolations(Rule.BOUNDED_READS).repairCommits());
  }

  @Test
  void countsAPartialGrantAndItsCompletionAsOneRepair() {
    commitFirstStage();
    assertEquals(1, countRepairsAfterSecondStage());
  }

  @Test
  void countsANewRepairOnceTheChunkIsAtRiskAgain() {
    commitFirstStage();
    history.commitOnline(1, 3, false);
    assertEquals(2, countRepairsAfterSecondStage());
  }

  @Test
  void countsANewRepairAfterTheChunkWasBlocked() {
    Runnable recovery = history.startHostFault("hosts_full", 1, TestHistory.HOST_COUNT);
    commitFirstStage();
    recovery.run();
    assertEquals(2, countRepairsAfterSecondStage());
  }

  private void commitFirstStage() {
    history.addChunk(1, 15);
    int grantId = history.beginRepair(1, 15);
    history.replacePieces(1, 15, 21);
    history.finishRepair(grantId);
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_PARTIAL);
  }

  private long countRepairsAfterSecondStage() {
    history.beginRepair(1, 22);
    history.replacePieces(1, 22, 29);
    return history.assertViolations().repairedChunks();
  }

  private void reserveCapacity(int count) {
    history.addSchedulerEvent(RefillRequestedEvent.newBuilder().setTerm(1).setReservedCount(count));
  }

  private void repairChunk() {
    history.addChunk(1, 25);
    history.beginRepair(1, 25);
    history.replacePieces(1, 25, 29);
  }
}
