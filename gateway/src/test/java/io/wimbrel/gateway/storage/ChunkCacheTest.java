package io.wimbrel.gateway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final int CAPACITY_BYTES = 6400;
  private static final int MAX_CHUNK_BYTES = 100;

  private long timeNanos;
  private final byte[] output = new byte[2];
  private final ChunkCache cache =
      new ChunkCache(
          CAPACITY_BYTES,
          new Ticker() {
            @Override
            public long read() {
              return timeNanos;
            }
          });

  @Test
  void keepsCopyOfSecondDownloadUntilItExpires() {
    ChunkRecord chunk = createChunk(1, 3);
    byte[] plaintext = {1, 2, 3};
    cache.recordDownload(chunk, plaintext);
    assertThat(isCached(chunk)).isFalse();

    cache.recordDownload(chunk, plaintext);
    plaintext[1] = 0;
    timeNanos += ChunkCache.LIFETIME.toNanos() - 1;
    assertThat(isCached(chunk)).isTrue();
    assertThat(output).containsExactly(2, 3);
    assertThat(isCached(chunk.toBuilder().setSalt(ByteString.copyFromUtf8("other")).build()))
        .isFalse();

    timeNanos++;
    assertThat(isCached(chunk)).isFalse();
  }

  @Test
  void boundsChunkSizeAndTotalSize() {
    List<ChunkRecord> chunks =
        IntStream.rangeClosed(1, 200)
            .mapToObj(id -> createChunk(id, MAX_CHUNK_BYTES + id % 2))
            .toList();
    for (ChunkRecord chunk : chunks) {
      cache.recordDownload(chunk, new byte[chunk.getLength()]);
      cache.recordDownload(chunk, new byte[chunk.getLength()]);
    }
    assertThat(chunks.stream().filter(this::isCached).map(ChunkRecord::getLength))
        .hasSizeBetween(1, CAPACITY_BYTES / MAX_CHUNK_BYTES)
        .containsOnly(MAX_CHUNK_BYTES);
  }

  private boolean isCached(ChunkRecord chunk) {
    return cache.copyRange(chunk, 1, 2, output);
  }

  private static ChunkRecord createChunk(long chunkId, int length) {
    return ChunkRecord.newBuilder().setChunkId(chunkId).setLength(length).build();
  }
}
