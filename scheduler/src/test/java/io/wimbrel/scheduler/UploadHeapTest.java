package io.wimbrel.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.ShardSession;
import org.junit.jupiter.api.Test;

class UploadHeapTest {
  @Test
  void countsChunksByHealthAfterEveryKindOfRemoval() {
    var heap = new UploadHeap(1);
    var refill = MarkedChunks.newBuilder();
    for (int health = 10; health < 30; health++) {
      refill.addMarkIds(health).addChunkIndexes(health).addHealths(health);
    }
    heap.reserveCapacity(0, 20);
    heap.addRefill(0, ShardSession.getDefaultInstance(), refill.build());
    assertThat(heap.countChunksBelow(20)).isEqualTo(10);

    heap.removeLeastHealthy();
    heap.removeLeastHealthy();
    heap.removeHealthierThan(20, 18);
    heap.removeChunk(0, 15);
    heap.removeChunk(0, 15);
    assertThat(heap.countChunksBelow(20)).isEqualTo(6);

    heap.removeShardChunks(0);
    assertThat(heap.countChunksBelow(Integer.MAX_VALUE)).isZero();
  }
}
