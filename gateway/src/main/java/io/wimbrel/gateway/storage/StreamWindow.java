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
  private static final Duration TIME_CONSTANT = Duration.ofMillis(500);

  /** Each moved chunk lets this many more start. */
  private static final int GAIN = 4;

  /** Most files then take one round of requests to the hosts. */
  private static final int INITIAL_BYTES = 64 << 20;

  /** These bound the requests to hosts where chunks are small. */
  private static final int MAX_INITIAL_CHUNKS = 32;

  private static final int MAX_CHUNKS = 128;

  private final int initialChunkCount;
  private final int chunkBytes;
  private final Ticker clock;
  private final DecayingSum movedBytes;

  /** Clients often abandon an openEnded range, so its window starts at one chunk. */
  StreamWindow(int chunkBytes, boolean openEnded, Ticker clock) {
    initialChunkCount =
        openEnded ? 1 : Math.clamp(INITIAL_BYTES / chunkBytes, 2, MAX_INITIAL_CHUNKS);
    this.chunkBytes = chunkBytes;
    this.clock = clock;
    movedBytes = new DecayingSum((double) TIME_CONSTANT.toNanos(), clock.read());
  }

  void recordMovedBytes(long bytes) {
    movedBytes.addValue((double) bytes, clock.read());
  }

  int getChunkCount() {
    double growth = GAIN * movedBytes.getSum(clock.read()) / chunkBytes;
    return (int) Math.min(MAX_CHUNKS, initialChunkCount + growth);
  }
}
