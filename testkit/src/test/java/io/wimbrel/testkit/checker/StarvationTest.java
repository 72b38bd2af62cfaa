package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.HostStatusesApplied;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StarvationTest {
  private final TestHistory history;

  StarvationTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void rejectsStartedChunkThatNeverCommits() {
    history.addChunk(1, 25);
    history.beginRepair(1, 25);
    repairOtherChunks(61, () -> {});
    assertStarvation("the granted chunk, chunk 1 of shard 0");
  }

  @Test
  void rejectsChunkThatKeepsFailing() {
    history.addChunk(1, 25);
    repairOtherChunks(
        62, () -> history.endGrant(history.grantChunk(1, 25), GrantOutcome.GRANT_OUTCOME_FAILED));
    assertStarvation("the granted chunk, chunk 1 of shard 0");
  }

  @Test
  void acceptsStartedChunkForOneMinute() {
    history.addChunk(1, 25);
    history.beginRepair(1, 25);
    repairOtherChunks(59, () -> {});
    history.assertViolations();
  }

  @Test
  void acceptsStartedChunkWithNineFastSources() {
    history.addChunk(1, 25);
    history.startHostFault("hosts_slow", 1, 16);
    history.beginRepair(1, 25);
    repairOtherChunks(70, () -> {});
    history.assertViolations();
  }

  @Test
  void acceptsStartedChunkWithoutTarget() {
    history.addChunk(1, 25);
    history.beginRepair(1, 25);
    history.startHostFault("hosts_full", 26, TestHistory.HOST_COUNT);
    history.advanceTime(70);
    history.assertViolations();
  }

  @Test
  void rejectsShardThatIsNeverServed() {
    addChunkToSecondShard(25);
    repairOtherChunks(61, () -> {});
    assertStarvation("the shard of the worst chunk, chunk 1 of shard 1");
  }

  @Test
  void acceptsShardThatWaitsForEquallyHealthyChunks() {
    addChunkToSecondShard(25);
    history.addChunk(1, 25);
    repairOtherChunks(70, () -> {});
    history.assertViolations();
  }

  @Test
  void rejectsTwoShardsThatAreStarvedAtEqualHealth() {
    addChunkToSecondShard(24);
    history.addChunk(1, 24);
    repairOtherChunks(61, () -> {});

    history.assertViolations(Rule.PRIORITY_ORDER);
  }

  /** Each second, runs action, and adds and repairs a chunk of health 25 in shard 0. */
  private void repairOtherChunks(int seconds, Runnable action) {
    for (int chunkId = 2; chunkId < seconds + 2; chunkId++) {
      action.run();
      history.advanceTime(1);
      history.addChunk(chunkId, 25);
      int grantId = history.beginRepair(chunkId, 25);
      history.replacePieces(chunkId, 25, 29);
      history.finishRepair(grantId);
      history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_REPAIRED);
    }
  }

  private void addChunkToSecondShard(int health) {
    var statuses = HostStatusesApplied.newBuilder();
    for (int hostId : TestHistory.listRange(1, TestHistory.HOST_COUNT)) {
      statuses.addStatuses(HostStatus.newBuilder().setHostId(hostId).setOnline(true));
    }
    var stored = HostPiecesChanged.newBuilder().setChange(HostPiecesChanged.Change.STORED);
    for (int piece = 0; piece < health; piece++) {
      stored.addDiskIds(piece + 1).addShardIds(1).addChunkIds(1).addPieceIndexes(piece);
    }
    history.addEvent("host-0", stored);
    var added =
        ChunksAdded.newBuilder()
            .addChunkIds(1)
            .addChunkIndexes(1)
            .addAllHostIds(TestHistory.listRange(1, health))
            .addAllHostIds(Collections.nCopies(30 - health, 0));
    history.addEvent(
        "metadata-0",
        ShardEntryApplied.newBuilder()
            .setShardId(1)
            .setLogIndex(1)
            .addChanges(ShardChange.newBuilder().setHostStatuses(statuses))
            .addChanges(ShardChange.newBuilder().setChunksAdded(added)));
  }

  private void assertStarvation(String expectedSubject) {
    assertThat(history.assertViolations(Rule.NO_STALL).violations())
        .singleElement()
        .asString()
        .contains(expectedSubject);
  }
}
