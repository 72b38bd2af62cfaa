package io.wimbrel.worker;

/**
 * The state of one grant on its worker. These are all transitions:
 *
 * <pre>
 * BEGINNING    to TRANSFERRING  the shard sent the record
 *              to BACKOFF       another attempt holds the lease
 *              to FINISHED      the grant is obsolete, stale or blocked
 * TRANSFERRING to COMMITTING    the transfer ended
 *              to EXPIRED       the lease expired: the grant returns, and the transfer continues
 * COMMITTING   to FINISHED      pieces were committed, or another attempt would be useless now
 *              to BACKOFF       the attempt failed
 * EXPIRED      to FINISHED      the transfer ended or was cancelled; its pieces are still committed
 * BACKOFF      to FINISHED      the delay ended; the next attempt is a new grant
 * </pre>
 */
enum RepairState {
  BEGINNING,
  TRANSFERRING,
  COMMITTING,
  EXPIRED,
  BACKOFF,
  FINISHED;

  boolean allowsTransition(RepairState next) {
    return switch (this) {
      case BEGINNING -> next == TRANSFERRING || next == BACKOFF || next == FINISHED;
      case TRANSFERRING -> next == COMMITTING || next == EXPIRED;
      case COMMITTING -> next == FINISHED || next == BACKOFF;
      case EXPIRED, BACKOFF -> next == FINISHED;
      case FINISHED -> false;
    };
  }

  /** Returns whether a repair in this state occupies a concurrency slot and memory. */
  boolean holdsSlot() {
    return this != BACKOFF && this != FINISHED;
  }

  /** Returns whether a repair in this state may still store or commit pieces. */
  boolean writesPieces() {
    return this == TRANSFERRING || this == COMMITTING || this == EXPIRED;
  }
}
