package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.List;

/**
 * Recomputes, on one replica, the required caps of the chunks whose hosts changed a failure domain.
 * It runs outside the log, because the first assignment of domains affects every chunk.
 */
final class DomainRecount {
  private static final int CHUNKS_PER_LOCK = 1024;

  private DomainRecount() {}

  /** Recounts a batch of stale chunks, and returns whether more remain. */
  static boolean recountBatch(ShardStateMachine stateMachine) {
    if (stateMachine.isStopped()) {
      return false;
    }
    return stateMachine.callLocked(health -> {
      var rules = new SpreadRules(stateMachine.getHostTable(), stateMachine.getConfig());
      // A snapshot takes only this monitor, and must not separate the poll from its updates.
      synchronized (health) {
        int[] indexes = health.pollStaleChunks(CHUNKS_PER_LOCK);
        if (indexes.length == 0) {
          return false;
        }
        List<ChunkRecord> records =
            new ShardRows(stateMachine.getStore(), ReadPurpose.HOST_EVENT).getChunks(indexes);
        for (int i = 0; i < indexes.length; i++) {
          ChunkRecord record = records.get(i);
          health.setRequiredCaps(
              indexes[i],
              HealthInputs.toChunkPieces(record),
              rules.computeRequiredCaps(record).toArray());
        }
        return health.hasStaleCaps();
      }
    });
  }
}
