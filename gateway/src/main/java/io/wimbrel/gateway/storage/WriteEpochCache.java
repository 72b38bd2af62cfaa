package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.chunk.WriteEpochs;
import io.wimbrel.protocol.v1.WriteEpoch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The latest write epoch and request count of each shard. Thread-safe. */
public final class WriteEpochCache {
  private record Entry(WriteEpoch epoch, long requestedAtNanos) {}

  private final Map<Integer, Entry> entriesByShard = new ConcurrentHashMap<>();

  /**
   * Calls fetcher unless the shard's entry is younger than the lifetime that collection assumes.
   */
  WriteEpoch getEpoch(int shardId, Supplier<WriteEpoch> fetcher) {
    long nowNanos = System.nanoTime();
    Entry entry = entriesByShard.get(shardId);
    if (entry == null
        || nowNanos - entry.requestedAtNanos() > WriteEpochs.CACHE_LIFETIME.toNanos()) {
      entry = new Entry(fetcher.get(), nowNanos);
      entriesByShard.put(shardId, entry);
    }
    return entry.epoch();
  }
}
