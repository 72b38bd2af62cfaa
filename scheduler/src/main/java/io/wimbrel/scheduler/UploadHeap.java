package io.wimbrel.scheduler;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.ShardSession;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The queued chunks, least healthy first and then in arrival order, and the capacity reserved for
 * refills in transit. Together they never exceed {@link #CAPACITY}.
 */
final class UploadHeap {
  static final int CAPACITY = 1000;

  private final TreeSet<SelectedChunk> chunks = new TreeSet<>(UploadHeap::compareChunks);
  private final List<Long2ObjectLinkedOpenHashMap<SelectedChunk>> chunksByShard = new ArrayList<>();
  private int[][] countsByShardAndHealth = new int[0][];
  private int[] reservedCounts = new int[0];
  private int totalReservedCount;
  private long arrivalCount;

  UploadHeap(int shardCount) {
    addShards(shardCount);
  }

  /** Raises the number of shards to shardCount. */
  void addShards(int shardCount) {
    countsByShardAndHealth = Arrays.copyOf(countsByShardAndHealth, shardCount);
    reservedCounts = Arrays.copyOf(reservedCounts, shardCount);
    for (int shardId = chunksByShard.size(); shardId < shardCount; shardId++) {
      countsByShardAndHealth[shardId] = new int[Healths.NONE + 1];
      chunksByShard.add(new Long2ObjectLinkedOpenHashMap<>());
    }
  }

  private static int compareChunks(SelectedChunk left, SelectedChunk right) {
    return left.health() == right.health()
        ? Long.compare(left.arrivalNumber(), right.arrivalNumber())
        : Integer.compare(left.health(), right.health());
  }

  int getQueuedCount() {
    return chunks.size();
  }

  int countChunksBelow(int health) {
    return IntStream.range(0, chunksByShard.size())
        .map(shardId -> countShardChunksBelow(shardId, health))
        .sum();
  }

  int countShardChunksBelow(int shardId, int health) {
    int[] counts = countsByShardAndHealth[shardId];
    return Arrays.stream(counts, 0, Math.clamp(health, 0, counts.length)).sum();
  }

  int getFreeCapacity() {
    return CAPACITY - chunks.size() - totalReservedCount;
  }

  void reserveCapacity(int shardId, int count) {
    if (count > getFreeCapacity()) {
      throw new IllegalStateException(
          "cannot reserve %d entries; the free capacity is %d".formatted(count, getFreeCapacity()));
    }
    reservedCounts[shardId] += count;
    totalReservedCount += count;
  }

  void cancelReservation(int shardId) {
    totalReservedCount -= reservedCounts[shardId];
    reservedCounts[shardId] = 0;
  }

  /** Replaces the shard's reservation with the refill. */
  void addRefill(int shardId, ShardSession session, MarkedChunks refill) {
    if (refill.getMarkIdsCount() > reservedCounts[shardId]) {
      throw new IllegalStateException(
          "shard %d returned %d chunks, but %d were reserved"
              .formatted(shardId, refill.getMarkIdsCount(), reservedCounts[shardId]));
    }
    cancelReservation(shardId);
    for (int i = 0; i < refill.getMarkIdsCount(); i++) {
      var chunk =
          new SelectedChunk(
              ++arrivalCount,
              shardId,
              session,
              refill.getMarkIds(i),
              refill.getChunkIndexes(i),
              refill.getHealths(i));
      chunks.add(chunk);
      countsByShardAndHealth[shardId][chunk.health()]++;
      chunksByShard.get(shardId).put(chunk.markId(), chunk);
    }
  }

  /** The heap must not be empty. */
  SelectedChunk getLeastHealthy() {
    return chunks.first();
  }

  boolean hasChunkAtOrBelow(int health) {
    return !chunks.isEmpty() && chunks.first().health() <= health;
  }

  /** The heap must not be empty. */
  SelectedChunk removeLeastHealthy() {
    return removeFromIndexes(chunks.removeFirst());
  }

  /** Removes up to maxCount chunks that are healthier than health, healthiest first. */
  List<SelectedChunk> removeHealthierThan(int maxCount, int health) {
    var removed = new ArrayList<SelectedChunk>();
    while (removed.size() < maxCount && !chunks.isEmpty() && chunks.last().health() > health) {
      removed.add(removeFromIndexes(chunks.removeLast()));
    }
    return removed;
  }

  /** Returns the removed chunk, or null if it is not queued. */
  @Nullable SelectedChunk removeChunk(int shardId, long markId) {
    SelectedChunk chunk = chunksByShard.get(shardId).get(markId);
    if (chunk != null) {
      chunks.remove(removeFromIndexes(chunk));
    }
    return chunk;
  }

  List<SelectedChunk> removeShardChunks(int shardId) {
    List<SelectedChunk> removed = List.copyOf(getShardChunks(shardId));
    removed.forEach(chunk -> removeChunk(shardId, chunk.markId()));
    return removed;
  }

  /** Returns a view of the shard's queued chunks. */
  Collection<SelectedChunk> getShardChunks(int shardId) {
    return chunksByShard.get(shardId).values();
  }

  private SelectedChunk removeFromIndexes(SelectedChunk chunk) {
    chunksByShard.get(chunk.shardId()).remove(chunk.markId());
    countsByShardAndHealth[chunk.shardId()][chunk.health()]--;
    return chunk;
  }
}
