package io.wimbrel.health;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostPieceIndexTest {
  @Test
  void appliesNewestEntryOfRepeatedEvents(@TempDir Path directory) {
    try (var index = new HostPieceIndex(directory, 3)) {
      var random = new Random(1);
      for (int step = 0; step < 200; step++) {
        boolean tombstone = random.nextBoolean();
        index.appendEntry(4, 7, tombstone);
        assertThat(index.listChunks(LongList.of(4), 0, 10)).hasSize(tombstone ? 0 : 1);
      }
    }
  }

  @Test
  void storesExtremeHostIdsAndChunkIndexes(@TempDir Path directory) {
    long listKey = PieceKind.UNREADABLE.getListKey(Integer.MAX_VALUE);
    int[] expected =
        IntStream.concat(IntStream.range(0, 10_000), IntStream.of(ChunkStates.MAX_CHUNK_INDEX))
            .toArray();
    try (var index = new HostPieceIndex(directory, 100_000)) {
      for (int chunkIndex : expected) {
        index.appendEntry(listKey, chunkIndex, false);
        index.appendEntry(4, chunkIndex / 2, false);
      }
      assertThat(index.listChunks(LongList.of(listKey), 0, 20_000)).isEqualTo(expected);
      index.loadInBulk(() -> {});
      assertThat(index.listChunks(LongList.of(listKey), 0, 20_000)).isEqualTo(expected);
      assertThat(index.listChunks(LongList.of(listKey), 8191, 2)).containsExactly(8191, 8192);
    }
  }

  @Test
  void staysBoundedWhileEveryPieceIsReplacedThirtyTimes(@TempDir Path directory)
      throws IOException {
    var random = new Random(2);
    int[] listKeyByChunk = random.ints(50_000, 1, 11).toArray();
    try (var index = new HostPieceIndex(directory, 2000)) {
      index.loadInBulk(() ->
          IntStream.range(0, listKeyByChunk.length)
              .forEach(chunk -> index.appendEntry(listKeyByChunk[chunk], chunk, false)));
      long compactedBytes = index.getStatistics().diskBytes();
      for (int round = 0; round < 30; round++) {
        long initialWrittenBytes = index.getStatistics().writtenBytes();
        for (int chunk : random.ints(listKeyByChunk.length, 0, listKeyByChunk.length).toArray()) {
          index.appendEntry(listKeyByChunk[chunk], chunk, true);
          // Host ids are never reused, so later rounds write other lists.
          listKeyByChunk[chunk] = 1 + round + random.nextInt(10);
          index.appendEntry(listKeyByChunk[chunk], chunk, false);
        }
        IndexStatistics statistics = index.getStatistics();
        assertThat(statistics.runCount()).isLessThanOrEqualTo(HostPieceIndex.MAX_RUNS);
        assertThat(statistics.diskBytes()).isLessThan(6 * compactedBytes);
        assertThat(statistics.writtenBytes() - initialWrittenBytes).isLessThan(30 * compactedBytes);
        try (var files = Files.list(directory)) {
          assertThat(files.count()).isLessThanOrEqualTo(statistics.runCount() + 1L);
        }
      }
      for (int listKey : IntStream.rangeClosed(1, 40).toArray()) {
        assertThat(index.listChunks(LongList.of(listKey), 0, Integer.MAX_VALUE))
            .isEqualTo(
                IntStream.range(0, listKeyByChunk.length)
                    .filter(chunk -> listKeyByChunk[chunk] == listKey)
                    .toArray());
      }
    }
  }
}
