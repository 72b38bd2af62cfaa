package io.wimbrel.worker;

import io.wimbrel.transfer.Staging;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Decides how each repair commits. Every further commit costs a metadata read and every further
 * grant two, so stages are paid from the {@link ReadBudget}. Thread-safe.
 */
final class StagingPolicy {
  /** A second stage leaves one read for this many repairs in progress, so that more can start. */
  private static final int REPAIRS_PER_RESERVED_READ = 4;

  private static final long MAX_COMMIT_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReadBudget reads;
  private OptionalLong lastCommitNanos = OptionalLong.empty();
  private int activeCount;
  private boolean urgentChunksWaiting;

  StagingPolicy(ReadBudget reads) {
    this.reads = reads;
  }

  synchronized void updateBacklog(boolean waiting, int activeRepairCount) {
    urgentChunksWaiting = waiting;
    activeCount = activeRepairCount;
  }

  /** Returns the staging of a repair that is about to upload. Its later attempts keep it. */
  synchronized Staging chooseStaging(ActiveRepair repair) {
    if (repair.staging == null) {
      repair.staging = repair.urgent ? chooseUrgentStaging() : Staging.COMPLETE;
    }
    return repair.staging;
  }

  synchronized void recordCommit(long nowNanos) {
    lastCommitNanos = OptionalLong.of(nowNanos);
  }

  /**
   * Returns whether repair may spend a read to commit before its slow uploads end. A chunk at risk
   * may once no other waits for that read. Up to stagedHealth, stages may have spent the spare
   * reads, and a stalled repair asks for its first piece, so those may only when this worker would
   * otherwise stall.
   */
  synchronized boolean permitsPartialCommit(ActiveRepair repair, int stagedHealth, long nowNanos) {
    boolean permitted =
        repair.staging == Staging.EARLY_COMMIT
            || (repair.staging == Staging.COMPLETE && repair.urgent && !urgentChunksWaiting)
            || (repair.grant.getHealth() > stagedHealth && !repair.stalled)
            || lastCommitNanos.isEmpty()
            || nowNanos - lastCommitNanos.getAsLong() >= MAX_COMMIT_GAP_NANOS;
    if (permitted) {
      recordCommit(nowNanos);
    }
    return permitted;
  }

  /**
   * Returns whether this worker has committed nothing for STALL_NANOS at some time during repair.
   * Without commits it cannot start more repairs, so it needs a larger share of busy links. If one
   * piece takes that long, repair need not have run for that time first.
   */
  synchronized boolean isStalled(ActiveRepair repair, long pieceTransferNanos, long nowNanos) {
    repair.stalled |=
        Math.max(nowNanos - repair.begunNanos, pieceTransferNanos) >= STALL_NANOS
            && (lastCommitNanos.isEmpty() || nowNanos - lastCommitNanos.getAsLong() >= STALL_NANOS);
    return repair.stalled;
  }

  private Staging chooseUrgentStaging() {
    if (!urgentChunksWaiting) {
      return Staging.EARLY_COMMIT;
    }
    return reads.tryChargeSecondStage(activeCount / REPAIRS_PER_RESERVED_READ)
        ? Staging.SAFE_ONLY
        : Staging.COMPLETE;
  }
}
