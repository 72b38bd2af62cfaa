package io.wimbrel.gateway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StreamWindowTest {
  private static final int CHUNK_BYTES = 8 << 20;

  private long timeNanos;
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return timeNanos;
        }
      };

  @Test
  void growsWithEachRoundOfAFastStream() {
    var window = new StreamWindow(CHUNK_BYTES, true, clock);
    int[] chunkCounts = new int[5];
    for (int round = 0; round < chunkCounts.length; round++) {
      chunkCounts[round] = window.getChunkCount();
      timeNanos += Duration.ofMillis(500).toNanos();
      window.recordMovedBytes((long) chunkCounts[round] * CHUNK_BYTES);
    }

    assertThat(chunkCounts).containsExactly(1, 5, 22, 96, 128);
  }

  @Test
  void shrinksWhenTheClientSlowsDown() {
    var window = new StreamWindow(CHUNK_BYTES, false, clock);
    window.recordMovedBytes(100L * CHUNK_BYTES);

    timeNanos += Duration.ofSeconds(8).toNanos();
    window.recordMovedBytes(CHUNK_BYTES);

    assertThat(window.getChunkCount()).isEqualTo(8 + 4);
  }
}
