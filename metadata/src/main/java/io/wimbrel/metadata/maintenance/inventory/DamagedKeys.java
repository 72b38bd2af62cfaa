package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.metadata.maintenance.context.ChunkRecords;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the chunks of one shard whose keys this node cannot unwrap count as unavailable, however
 * many of their pieces are live. Thread-safe.
 */
final class DamagedKeys {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedKeys.class);

  /** Bounds the cost of every health query if this node has the wrong master key. */
  private static final int MAX_CHUNK_COUNT = 1000;

  private final Shard shard;
  private final PieceChecker checker;

  /** The chunks that are marked as unavailable, or were found damaged since the last update. */
  private final IntSet chunkIndexes = new IntOpenHashSet();

  DamagedKeys(Shard shard, PieceChecker checker) {
    this.shard = shard;
    this.checker = checker;
  }

  synchronized void checkChunk(int chunkIndex, ChunkRecord record) {
    if (chunkIndexes.size() < MAX_CHUNK_COUNT && checker.findKeyProblem(record).isPresent()) {
      chunkIndexes.add(chunkIndex);
    }
  }

  /** Rereads the records under the shard's lock, because a deleted chunk's index is reused. */
  synchronized void updateHealth() {
    if (chunkIndexes.isEmpty()) {
      return;
    }
    int[] indexes = chunkIndexes.toIntArray();
    chunkIndexes.clear();
    shard.updateSchedule(health -> {
      ChunkRecords.visitChunks(
          shard,
          ReadPurpose.AUDIT,
          indexes,
          (record, chunkIndex) -> {
            Optional<String> problem = checker.findKeyProblem(record);
            health.setForcedUnavailable(chunkIndex, problem.isPresent());
            if (problem.isPresent()) {
              chunkIndexes.add(chunkIndex);
              LOG.error("Shard {} has an unavailable chunk: {}", shard.getShardId(), problem.get());
            }
          });
      // The fault may be this node's, so workers still attempt the repairs.
      health.retryForcedChunks();
      return null;
    });
  }
}
