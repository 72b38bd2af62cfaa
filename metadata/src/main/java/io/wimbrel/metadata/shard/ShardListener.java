package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.List;
import java.util.Map;

/** Called on every replica with the shard's lock held. Methods must not block or throw. */
public interface ShardListener {
  default void startLeading(long term) {}

  default void stopLeading() {}

  /** Cached health now reflects these statuses. */
  default void handleHostEvent(List<HostStatus> statuses) {}

  /** The store and cached health now reflect record. */
  default void handleChunkUpdated(int chunkIndex, ChunkRecord record) {}

  /**
   * Returns those committed records of chunkIndexes that this listener holds. Unlike the other
   * methods, it is called without the lock.
   */
  default Map<Integer, ChunkRecord> findLeasedRecords(int[] chunkIndexes) {
    return Map.of();
  }

  /** The chunks were removed from cached health, and their indexes may be reused from now on. */
  default void handleChunksRemoved(int firstChunkIndex, int chunkCount) {}

  /** The store and cached health now reflect every entry up to appliedIndex. */
  default void handleBatchApplied(long appliedIndex) {}
}
