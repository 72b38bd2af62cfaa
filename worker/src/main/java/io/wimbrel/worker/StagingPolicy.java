package io.wimbrel.worker;

import io.wimbrel.transfer.Staging;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Decides how each repair commits. Every further commit costs a metadata read and every further
 * grant two, so stages are rationed to stay well within bounded_reads (journal/staged-repair.md).
 * Thread-safe.
 */
final class StagingPolicy {
  /** A clean repair takes 2 of the 4 allowed reads, and always leaves 0.25 for faults. */
  private static final double SPARE_READS_PER_REPAIR = 1.75;

  /** The part of those that refills the reserve. */
  private static final double RESERVED_READS_PER_REPAIR = 0.5;

  private static final int READS_PER_GRANT = 2;
  private static final int MAX_SPARE_READS = 2 * READS_PER_GRANT;

  private static final long MAX_COMMIT_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private OptionalLong lastCommitNanos = OptionalLong.empty();
  private double spareReadCount;

  /** Covers failed attempts, and a crash that wastes the read of every repair in progress. */
  private double reservedReadCount;

  private int activeCount;
  private boolean urgentChunksWaiting;

  synchronized void updateBacklog(boolean waiting, int activeRepairCount) {
    urgentChunksWaiting = waiting;
    activeCount = activeRepairCount;
  }

  /** Records an attempt that read the chunk's record and committed nothing. */
  synchronized void recordWastedRead() {
    reservedReadCount = Math.max(0, reservedReadCount - 1);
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
   * Returns whether repair may spend a read to commit before its slow uploads end. Up to
   * stagedHealth, stages may have spent its spare reads, so it may only when this worker would
   * otherwise stall.
   */
  synchronized boolean permitsPartialCommit(ActiveRepair repair, int stagedHealth, long nowNanos) {
    boolean permitted =
        repair.staging == Staging.EARLY_COMMIT
            || repair.grant.getHealth() > stagedHealth
            || lastCommitNanos.isEmpty()
            || nowNanos - lastCommitNanos.getAsLong() >= MAX_COMMIT_GAP_NANOS;
    if (permitted) {
      recordCommit(nowNanos);
    }
    return permitted;
  }

  private Staging chooseUrgentStaging() {
    double reservedCount = reservedReadCount < activeCount ? RESERVED_READS_PER_REPAIR : 0;
    reservedReadCount += reservedCount;
    spareReadCount =
        Math.min(MAX_SPARE_READS, spareReadCount + SPARE_READS_PER_REPAIR - reservedCount);
    if (!urgentChunksWaiting) {
      spareReadCount--;
      return Staging.EARLY_COMMIT;
    }
    if (spareReadCount < READS_PER_GRANT) {
      return Staging.COMPLETE;
    }
    spareReadCount -= READS_PER_GRANT;
    return Staging.SAFE_ONLY;
  }
}
