package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.NewChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Overwrites files whose sizes shift through every extent size. */
class ChunkIndexReuseTest extends ShardFixture {
  private static final int FILE_COUNT = 3;

  private final Map<String, List<Long>> expectedChunkIds = new HashMap<>();

  @Test
  void sharesNoIndexAndStopsGrowing() {
    overwriteWithEverySize();
    overwriteWithEverySize();
    int indexCount = countAllocatedIndexes();

    overwriteWithEverySize();

    assertThat(countAllocatedIndexes()).isEqualTo(indexCount);
  }

  private void overwriteWithEverySize() {
    for (int chunkCount = 1; chunkCount <= Extents.MAX_CHUNK_COUNT + 2; chunkCount++) {
      for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
        int hostId = 5 + fileIndex;
        NewChunk[] chunks =
            Stream.generate(() -> shard.createChunk(1, 2, 3, 4, hostId))
                .limit(chunkCount)
                .toArray(NewChunk[]::new);
        shard.putFile("d/" + fileIndex, chunks);
        expectedChunkIds.put(
            "d/" + fileIndex, Stream.of(chunks).map(NewChunk::getChunkId).toList());
      }
      assertDistinctChunks();
    }
    // The host index must not attribute a reused index to the hosts of its former chunk.
    shard.setOnline(false, 5);
    shard.assertConsistent();
    shard.setOnline(true, 5);
  }

  private void assertDistinctChunks() {
    List<Integer> indexes = new ArrayList<>();
    expectedChunkIds.forEach((key, chunkIds) -> {
      List<FileChunk> chunks = shard.getFile(key).getChunksList();
      assertThat(chunks).map(chunk -> chunk.getRecord().getChunkId()).isEqualTo(chunkIds);
      chunks.forEach(chunk -> indexes.add(chunk.getChunkIndex()));
    });
    assertThat(indexes).doesNotHaveDuplicates();
  }

  private int countAllocatedIndexes() {
    return shard.queryRows(ShardRows::readCounters).getChunkIndexes().getNextIndex();
  }
}
