package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import io.wimbrel.protocol.link.DecayingSum;
import java.time.Duration;

/**
 * The number of chunks that one upload or download may have in transit: an initial number, plus
 * what it has moved in about the last two seconds. So the window grows exponentially until the
 * client, the hosts or the memory limit the rate. Not thread-safe.
 */
final class StreamWindow {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(1);
  private static final int GAIN = 2;

  /** These bound the requests to hosts where chunks are small. */
  private static final int MAX_INITIAL_CHUNKS = 32;

  private static final int MAX_CHUNKS = 128;

  private final int initialChunkCount;
  private final int chunkBytes;
  private final Ticker clock;
  private final DecayingSum movedBytes;

  StreamWindow(int initialChunkCount, int chunkBytes, Ticker clock) {
    this.initialChunkCount = initialChunkCount;
    this.chunkBytes = chunkBytes;
    this.clock = clock;
    movedBytes = new DecayingSum((double) TIME_CONSTANT.toNanos(), clock.read());
  }

  /** Returns an initial window of about windowBytes, in which at least two chunks overlap. */
  static int countInitialChunks(int windowBytes, int chunkBytes) {
    return Math.clamp(windowBytes / chunkBytes, 2, MAX_INITIAL_CHUNKS);
  }

  void recordMovedBytes(long bytes) {
    movedBytes.addValue((double) bytes, clock.read());
  }

  int getChunkCount() {
    double growth = GAIN * movedBytes.getSum(clock.read()) / chunkBytes;
    return (int) Math.min(MAX_CHUNKS, initialChunkCount + growth);
  }
}
