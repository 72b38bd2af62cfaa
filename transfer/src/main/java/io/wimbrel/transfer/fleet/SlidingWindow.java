package io.wimbrel.transfer.fleet;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * A window that slides over an endless sequence of random numbers. Each draw is uniform, but draws
 * that are close in time repeat, so small writes meet on few hosts and share flushes. Thread-safe.
 */
final class SlidingWindow {
  private static final int SIZE = 64;

  /** A number is drawn for about this many bytes in all. */
  private static final int BYTES_PER_NUMBER = 32 << 10;

  private final AtomicLong offsetBytes;

  /** The seed must differ between processes. */
  SlidingWindow(long seed) {
    offsetBytes = new AtomicLong(HashCommon.murmurHash3(seed));
  }

  /** Returns a number from 0 to bound, exclusive, and advances the window by byteCount. */
  int drawNumber(int bound, int byteCount, RandomGenerator random) {
    long position = offsetBytes.addAndGet(byteCount) / BYTES_PER_NUMBER + random.nextInt(SIZE);
    return Math.floorMod(HashCommon.murmurHash3(position), bound);
  }
}
