package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunkRecoded;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ChunksRemoved;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.ShardChange;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid and invalid histories in which chunk 1 is replaced by its copy, chunk 2. */
final class RecodingHistoryTest {
  private final TestHistory history;

  RecodingHistoryTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    history.addChunk(1, 30);
    history.putFile("content", 1);
  }

  @Test
  void acceptsRecodingAndTheCollectionOfTheOldChunk() {
    recodeChunk(30);
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 30);
    history.readFile(ClientCompleted.Outcome.OK, "content");
    history.assertViolations();
  }

  @Test
  void rejectsACopyWithoutAllPieces() {
    recodeChunk(29);
    history.assertViolations(Rule.SAFE_REPLACEMENT);
  }

  @Test
  void rejectsTheRemovalOfTheCopyFromItsFile() {
    recodeChunk(30);
    history.commitChange(createRemoval(2));
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsAReadThatFailsDuringRecoding() {
    history.advanceTime(100);
    int operationId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    recodeChunk(30);
    history.completeOperation(operationId, ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsRecodingWhileAChunkWaits() {
    history.addChunk(3, 24);
    history.advanceTime(61);
    recodeChunk(30);
    history.assertViolations(Rule.PRIORITY_ORDER, Rule.NO_STALL);
  }

  private void recodeChunk(int pieceCount) {
    int grantId = history.beginRepair(1, Healths.RECODING);
    history.changePieces(HostPiecesChanged.Change.STORED, 2, pieceCount);
    var added = ChunksAdded.newBuilder().addChunkIndexes(1).addChunkIds(2);
    TestHistory.listRange(1, 30)
        .forEach(hostId -> added.addHostIds(hostId <= pieceCount ? hostId : 0));
    history.commitChange(
        createRemoval(1),
        ShardChange.newBuilder().setChunksAdded(added),
        ShardChange.newBuilder()
            .setChunkRecoded(ChunkRecoded.newBuilder().setOldChunkId(1).setNewChunkId(2)));
    history.finishRepair(grantId);
    history.endGrant(grantId, GrantOutcome.GRANT_OUTCOME_REPAIRED);
  }

  private static ShardChange.Builder createRemoval(long chunkId) {
    return ShardChange.newBuilder()
        .setChunksRemoved(ChunksRemoved.newBuilder().addChunkIndexes(1).addChunkIds(chunkId));
  }
}
