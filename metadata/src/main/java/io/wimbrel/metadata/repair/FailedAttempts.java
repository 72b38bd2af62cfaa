package io.wimbrel.metadata.repair;

import io.wimbrel.health.RepairSchedule;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.v1.RepairAttempt;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;

/** The evidence from attempts that committed no piece, per chunk. */
final class FailedAttempts {
  private static final String MISMATCH_ALERT = "chunk_checksum_mismatch";
  private static final int MAX_MISMATCH_COUNT = 3;

  /** Beyond this the counts restart, which costs only extra attempts. */
  private static final int MAX_TRACKED_CHUNKS = 100_000;

  private final ReassignmentBudget reassignments = new ReassignmentBudget();
  private final Int2IntOpenHashMap mismatchCounts = new Int2IntOpenHashMap();
  private final BitSet undecodableChunks = new BitSet();
  private final int shardId;
  private final BlockedChunks blocked;
  private final AlertRegistry alerts;
  private int undecodableCount;

  FailedAttempts(int shardId, BlockedChunks blocked, AlertRegistry alerts) {
    this.shardId = shardId;
    this.blocked = blocked;
    this.alerts = alerts;
  }

  /** Records an attempt that committed no piece of a chunk that still needs repair. */
  void recordFailure(RepairSchedule health, RepairAttempt attempt, long nowNanos) {
    int chunkIndex = attempt.getCommit().getChunkIndex();
    if (attempt.getChecksumMismatch()) {
      if (countMismatch(chunkIndex) >= MAX_MISMATCH_COUNT) {
        setUndecodable(health, chunkIndex, true);
        blocked.removeChunk(health, chunkIndex);
      }
    } else if (attempt.getBlocked()) {
      blocked.suspendChunkUntilRetry(health, chunkIndex, nowNanos);
    }
  }

  void recordCommit(RepairSchedule health, int chunkIndex) {
    reassignments.recordCommit();
    removeChunk(health, chunkIndex);
  }

  ReassignmentBudget getReassignments() {
    return reassignments;
  }

  /** Forgets a chunk that made progress or was deleted. */
  void removeChunk(RepairSchedule health, int chunkIndex) {
    reassignments.removeChunk(chunkIndex);
    mismatchCounts.remove(chunkIndex);
    blocked.removeChunk(health, chunkIndex);
    setUndecodable(health, chunkIndex, false);
  }

  /** Reverts forced unavailability; the next leader gathers its own evidence. */
  void clearUndecodableChunks(RepairSchedule health) {
    for (int chunkIndex : undecodableChunks.stream().toArray()) {
      setUndecodable(health, chunkIndex, false);
    }
  }

  private void setUndecodable(RepairSchedule health, int chunkIndex, boolean undecodable) {
    if (undecodableChunks.get(chunkIndex) == undecodable) {
      return;
    }
    undecodableChunks.set(chunkIndex, undecodable);
    undecodableCount += undecodable ? 1 : -1;
    health.setForcedUnavailable(chunkIndex, undecodable);
    String subject = "shard " + shardId;
    if (undecodableCount == 0) {
      alerts.clearAlert(MISMATCH_ALERT, subject);
    } else {
      alerts.raiseAlert(
          MISMATCH_ALERT,
          subject,
          "Shard %d has %d chunks whose rebuilt pieces repeatedly differ from their checksums; the first has index %d"
              .formatted(shardId, undecodableCount, undecodableChunks.nextSetBit(0)));
    }
  }

  private int countMismatch(int chunkIndex) {
    if (mismatchCounts.size() >= MAX_TRACKED_CHUNKS) {
      mismatchCounts.clear();
    }
    return mismatchCounts.addTo(chunkIndex, 1) + 1;
  }
}
