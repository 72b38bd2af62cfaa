package io.wimbrel.metadata.store;

import java.util.Locale;

/** The counter to which a store read is charged. */
public enum ReadPurpose {
  /** Starting or committing a repair; the reads that bounded_reads limits. */
  REPAIR,
  /** Applying repair commits on a follower. */
  REPAIR_REPLICATION,
  CLIENT,
  HEALTH_QUERY,
  PIECE_REPORT,
  HOST_EVENT,
  AUDIT,
  RECONCILIATION,
  GARBAGE_COLLECTION,
  RECODING,
  BILLING,
  FSCK,
  /** Loading in-memory state at start or after a snapshot. */
  RECOVERY,
  MAINTENANCE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
