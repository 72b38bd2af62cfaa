package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A chunk to repair.
 *
 * @param admission the shard's answer, with the record and its masks
 * @param staging asked once the sources are downloaded, on any thread
 * @param partialCommitPermit asked before confirmed pieces are committed only because others are
 *     slow
 * @param stalled asked on any thread; while it is true, transfers get the share of chunks at risk
 * @param retry an earlier attempt failed, so this one also waits for hosts that are marked offline
 */
public record RepairRequest(
    int shardId,
    int chunkIndex,
    BegunRepair admission,
    long epoch,
    Supplier<Staging> staging,
    BooleanSupplier partialCommitPermit,
    BooleanSupplier stalled,
    boolean retry) {
  /** Creates a request that never counts as stalled. */
  public RepairRequest(
      int shardId,
      int chunkIndex,
      BegunRepair admission,
      long epoch,
      Supplier<Staging> staging,
      BooleanSupplier partialCommitPermit,
      boolean retry) {
    this(shardId, chunkIndex, admission, epoch, staging, partialCommitPermit, () -> false, retry);
  }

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
}
