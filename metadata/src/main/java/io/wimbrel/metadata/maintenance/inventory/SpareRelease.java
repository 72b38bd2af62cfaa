package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.SurplusPieces;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * Frees the spare indexes of the chunks that one collection pass finds complete without them. The
 * next pass trashes those pieces. Not thread-safe.
 */
final class SpareRelease {
  /** Bounds chunkIndexes to 8 MB. Later passes take the other chunks. */
  private static final int MAX_CHUNK_COUNT = 1 << 20;

  private static final int BATCH_CHUNK_COUNT = 1024;

  private final Shard shard;
  private final ClusterConfig config;
  private final int totalPieces;
  private final IntSet chunkIndexes = new IntOpenHashSet();

  SpareRelease(Shard shard, ClusterConfig config) {
    this.shard = shard;
    this.config = config;
    totalPieces = config.totalPieces();
  }

  void offerChunk(int chunkIndex, ChunkRecord record, long liveMask) {
    int liveCount = Long.bitCount(liveMask);
    if (liveCount >= totalPieces && chunkIndexes.size() < MAX_CHUNK_COUNT) {
      long spareMask = SpareIndexes.selectRecorded(record);
      if ((liveCount > totalPieces ? spareMask : spareMask & ~liveMask) != 0) {
        chunkIndexes.add(chunkIndex);
      }
    }
  }

  /** Blocks until the releases are committed. */
  void releasePieces() {
    var surplus = new SurplusPieces(shard, config);
    for (List<Integer> batch : Iterables.partition(chunkIndexes, BATCH_CHUNK_COUNT)) {
      Rpcs.await(surplus.releaseSparePieces(Ints.toArray(batch)));
    }
  }
}
