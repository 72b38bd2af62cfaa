package io.wimbrel.worker;

import io.wimbrel.transfer.Staging;

/**
 * Decides how each repair commits. Every further commit costs a metadata read and every further
 * grant two, so stages are rationed to stay well within bounded_reads (journal/staged-repair.md).
 * Thread-safe.
 */
final class StagingPolicy {
  /** A clean repair takes 2 of the 4 allowed reads. The other 0.75 remain for faults. */
  private static final double SPARE_READS_PER_REPAIR = 1.25;

  private static final int READS_PER_GRANT = 2;
  private static final int MAX_SPARE_READS = 2 * READS_PER_GRANT;

  private double spareReadCount;
  private boolean urgentChunksWaiting;

  synchronized void setUrgentChunksWaiting(boolean waiting) {
    urgentChunksWaiting = waiting;
  }

  /** Returns the staging of a repair that is about to upload. Its later attempts keep it. */
  synchronized Staging chooseStaging(ActiveRepair repair) {
    if (repair.staging == null) {
      repair.staging = repair.urgent ? chooseUrgentStaging() : Staging.COMPLETE;
    }
    return repair.staging;
  }

  private Staging chooseUrgentStaging() {
    spareReadCount = Math.min(MAX_SPARE_READS, spareReadCount + SPARE_READS_PER_REPAIR);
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
