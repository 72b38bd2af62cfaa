package io.wimbrel.metadata.repair;

import io.wimbrel.health.RepairSchedule;
import io.wimbrel.protocol.node.AlertRegistry;
import java.time.Duration;
import java.util.BitSet;

/**
 * Chunks whose rebuilt pieces repeatedly differed from their checksums. They count as unavailable
 * until a piece is committed. Workers may have been the cause, so a timer retries them.
 */
final class UndecodableChunks {
  /** The scheduler gives these attempts to different workers if it can. */
  static final int MAX_MISMATCH_COUNT = 3;

  private static final String MISMATCH_ALERT = "chunk_checksum_mismatch";
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofSeconds(15).toNanos();

  /** Limits the downloads for chunks that no worker can rebuild. */
  private static final long RETRY_DELAY_NANOS_PER_CHUNK = Duration.ofSeconds(1).toNanos();

  private final BitSet chunks = new BitSet();
  private final int shardId;
  private final AlertRegistry alerts;
  private int chunkCount;
  private long retryTimerStartNanos;

  UndecodableChunks(int shardId, AlertRegistry alerts) {
    this.shardId = shardId;
    this.alerts = alerts;
  }

  /** Withholds the chunk from repair until the retry timer fires. */
  void addChunk(RepairSchedule health, int chunkIndex, long nowNanos) {
    if (chunkCount == 0) {
      retryTimerStartNanos = nowNanos;
    }
    if (!chunks.get(chunkIndex)) {
      chunks.set(chunkIndex);
      chunkCount++;
      updateAlert();
    }
    health.setForcedUnavailable(chunkIndex, true);
  }

  /** Removes a chunk that made progress or was deleted. */
  void removeChunk(RepairSchedule health, int chunkIndex) {
    if (chunks.get(chunkIndex)) {
      chunks.clear(chunkIndex);
      chunkCount--;
      updateAlert();
      health.setForcedUnavailable(chunkIndex, false);
    }
  }

  /** Reverts forced unavailability; the next leader gathers its own evidence. */
  void removeAll(RepairSchedule health) {
    for (int chunkIndex : chunks.stream().toArray()) {
      removeChunk(health, chunkIndex);
    }
  }

  /** Fires the retry timer when it is due. */
  void refreshState(RepairSchedule health, long nowNanos) {
    if (chunkCount > 0
        && nowNanos - retryTimerStartNanos
            >= Math.max(MIN_RETRY_DELAY_NANOS, chunkCount * RETRY_DELAY_NANOS_PER_CHUNK)) {
      retryTimerStartNanos = nowNanos;
      health.retryForcedChunks();
    }
  }

  private void updateAlert() {
    String subject = "shard " + shardId;
    if (chunkCount == 0) {
      alerts.clearAlert(MISMATCH_ALERT, subject);
    } else {
      alerts.raiseAlert(
          MISMATCH_ALERT,
          subject,
          "Shard %d has %d chunks whose rebuilt pieces repeatedly differ from their checksums; the first has index %d"
              .formatted(shardId, chunkCount, chunks.nextSetBit(0)));
    }
  }
}
