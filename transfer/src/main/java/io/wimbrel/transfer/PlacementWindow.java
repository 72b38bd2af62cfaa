package io.wimbrel.transfer;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recently chosen targets, each reused for a fixed number of bytes so that the small writes of many
 * chunks share a flush. Every entry is an ordinary random choice, so hosts keep their shares of the
 * pieces (journal/request-batching.md). Not thread-safe.
 */
final class PlacementWindow {
  static final int SLOT_COUNT = 48;
  static final int BYTES_PER_HOST = 32 << 10;

  private final @Nullable TrackedHost[] hosts = new TrackedHost[SLOT_COUNT];
  private final int[] remainingBytes = new int[SLOT_COUNT];

  /**
   * Returns the host of a random slot, which hostSampler refills unless it is reusable and has
   * room.
   */
  @Nullable TrackedHost sampleHost(
      int sealedBytes,
      Predicate<TrackedHost> reusable,
      Supplier<@Nullable TrackedHost> hostSampler) {
    int slot = ThreadLocalRandom.current().nextInt(SLOT_COUNT);
    if (hosts[slot] == null || remainingBytes[slot] < sealedBytes || !reusable.test(hosts[slot])) {
      hosts[slot] = hostSampler.get();
      remainingBytes[slot] = BYTES_PER_HOST;
    }
    remainingBytes[slot] -= sealedBytes;
    return hosts[slot];
  }
}
