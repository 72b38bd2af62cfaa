package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.HostState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardCheckerTest extends ShardFixture {
  @Test
  void reportsWrongCachedHealthAtEveryLevel() {
    shard.putChunk("a", 1, 2, 3, 4);
    setCachedHostState(false);

    assertThat(shard.replica.checkShard().getMismatchSamplesList())
        .contains(
            "health of chunk 0 (-1 is absent): cached 3, recounted 4",
            "health of file 0 (-1 is absent): cached 3, recounted 4",
            "health of directory 0 (-1 is absent): cached 3, recounted 4",
            "chunk count at health 3: cached 1, recounted 0");
    setCachedHostState(true);
  }

  @Test
  void reportsPieceIndexedUnderWrongHost() {
    shard.putChunk("a", 1, 2, 3, 4);
    moveIndexedPiece(4, 5);

    assertThat(shard.replica.checkShard().getMismatchSamplesList())
        .containsExactly(
            "index of the regular pieces of host 4: lists 0 chunks, recounted 1",
            "index of the regular pieces of host 5: lists 1 chunks, recounted 0");
    moveIndexedPiece(5, 4);
  }

  @Test
  void findsNoMismatchWhileCommandsApply() {
    var writer =
        CompletableFuture.runAsync(() -> {
          for (int round = 0; round < 500; round++) {
            shard.putChunk("d" + round % 7 + "/" + round % 50, 1, 2, 3, 4, 5);
            shard.setOnline(round % 2 == 0, 1);
          }
        });
    do {
      shard.assertConsistent();
    } while (!writer.isDone());
    writer.join();
  }

  private void moveIndexedPiece(int oldHostId, int newHostId) {
    shard.stateMachine.callLocked(health -> {
      int totalPieces = health.getHistogram().length - 1;
      return health.updateChunk(
          0,
          new ChunkPieces(Arrays.copyOf(new int[] {1, 2, 3, oldHostId}, totalPieces), 0, 0),
          new ChunkPieces(Arrays.copyOf(new int[] {1, 2, 3, newHostId}, totalPieces), 0, 0));
    });
  }

  private void setCachedHostState(boolean online) {
    shard.stateMachine.callLocked(health -> {
      health.updateHosts(List.of(new HostState(1, online, false, false)));
      return null;
    });
  }
}
