package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.Recoding;
import io.wimbrel.protocol.v1.RepairCommit;

/**
 * A chunk to repair.
 *
 * @param admission the shard's answer, with the record and its masks
 * @param safeHealth the health from which the chunk is no longer at risk
 * @param targetHealth the health at which the repair ends. Below total_pieces, a later repair
 *     completes the chunk.
 * @param maxPartialCount the repair may instead reach safeHealth with up to this many pieces, from
 *     a partial download
 */
public record RepairRequest(
    int shardId,
    int chunkIndex,
    BegunRepair admission,
    long epoch,
    int safeHealth,
    int targetHealth,
    int maxPartialCount) {
  public ChunkRecord record() {
    return admission.getRecord();
  }

  /** Bit i is set when the shard counts piece i as live. */
  public long liveMask() {
    return admission.getLiveMask();
  }

  /** Bit i is set when piece i must leave its host. */
  public long drainingMask() {
    return admission.getDrainingMask();
  }

  /** An earlier attempt failed, so this one also waits for hosts that are marked offline. */
  public boolean retry() {
    return admission.getFailureCount() > 0;
  }

  /** The chunk needs no repair, and is to be replaced by a copy in another code. */
  public boolean isRecoding() {
    return admission.hasRecodingTarget();
  }

  /** Returns a commit for this chunk, without replacements or reports. */
  public RepairCommit.Builder createCommit() {
    RepairCommit.Builder commit =
        RepairCommit.newBuilder()
            .setChunkIndex(chunkIndex)
            .setChunkId(record().getChunkId())
            .setEpoch(epoch);
    return isRecoding() ? commit.setRecoding(Recoding.newBuilder().setOldRecord(record())) : commit;
  }
}
