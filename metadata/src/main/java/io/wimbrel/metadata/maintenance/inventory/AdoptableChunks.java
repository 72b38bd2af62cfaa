package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.metadata.maintenance.context.ChunkRecords;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ClusterConfig;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The chunks for which a pass adopts unreferenced pieces, by chunk id. Thread-safe. */
public final class AdoptableChunks {
  /** Bounds each of the two maps to 25 MB. */
  private static final int MAX_CHUNK_COUNT = 1 << 20;

  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Shard shard;
  private final int maxDegradedHealth;
  private final Long2IntOpenHashMap unavailableIndexesById = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap degradedIndexesById = new Long2IntOpenHashMap();
  private final BitSet unavailableIndexes = new BitSet();
  private long refreshTimeNanos = System.nanoTime();

  AdoptableChunks(Shard shard, ClusterConfig config) {
    this.shard = shard;
    long[] histogram = shard.callLocked(health -> health.getHistogram());
    int maxHealth = config.dataPieces();
    long chunkCount = histogram[maxHealth];
    while (maxHealth + 1 < config.totalPieces()
        && chunkCount + histogram[maxHealth + 1] <= MAX_CHUNK_COUNT) {
      chunkCount += histogram[++maxHealth];
    }
    maxDegradedHealth = maxHealth;
  }

  /** Adds a scanned chunk if it is among the least healthy ones that lack a piece. */
  synchronized void offerChunk(int chunkIndex, long chunkId, int health) {
    if (health <= maxDegradedHealth && degradedIndexesById.size() < MAX_CHUNK_COUNT) {
      degradedIndexesById.put(chunkId, chunkIndex);
    }
  }

  /** Adds the chunks that are unavailable now. They stay for the rest of the pass. */
  synchronized void addUnavailableChunks() {
    int[] chunkIndexes =
        IntStream.of(shard.callLocked(health -> health.listUnavailableIndexes()))
            .filter(chunkIndex -> !unavailableIndexes.get(chunkIndex))
            .toArray();
    ChunkRecords.visitChunks(
        shard,
        ReadPurpose.RECONCILIATION,
        selectChunks(chunkIndexes, MAX_CHUNK_COUNT - unavailableIndexesById.size()),
        (record, chunkIndex) -> {
          unavailableIndexes.set(chunkIndex);
          unavailableIndexesById.put(record.getChunkId(), chunkIndex);
        });
    refreshTimeNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
  }

  /** Selects at random, so that lost chunks cannot hide the others search after search. */
  public static int[] selectChunks(int[] chunkIndexes, int maxCount) {
    return chunkIndexes.length <= maxCount
        ? chunkIndexes
        : Arrays.copyOf(IntArrays.shuffle(chunkIndexes, ThreadLocalRandom.current()), maxCount);
  }

  synchronized void refreshIfStale() {
    if (System.nanoTime() - refreshTimeNanos >= 0) {
      addUnavailableChunks();
    }
  }

  /** Returns the chunk's index, or -1 if no piece is adopted for it. */
  synchronized int findChunkIndex(long chunkId) {
    return unavailableIndexesById.getOrDefault(
        chunkId, degradedIndexesById.getOrDefault(chunkId, -1));
  }

  synchronized boolean isUnavailable(long chunkId) {
    return unavailableIndexesById.containsKey(chunkId);
  }

  synchronized boolean containsAllUnavailableChunks() {
    return unavailableIndexesById.size() < MAX_CHUNK_COUNT;
  }
}
