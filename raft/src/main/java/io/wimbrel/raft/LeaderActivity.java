package io.wimbrel.raft;

import java.time.Duration;

/**
 * Bounds when the leaders of earlier terms last reached a majority. Such a majority shares a voter
 * with the one that elects this replica, and that voter reports with its vote when it last sent or
 * received an append. Thread-safe.
 */
final class LeaderActivity {
  /** Starts at the present, because appends before a restart are unknown. */
  private long lastAppendNanos = System.nanoTime();

  private long electionTerm;
  private boolean elected;
  private long predecessorEndNanos;

  /** Must precede the handling of a received append, and the sending of this replica's own. */
  synchronized void recordAppend(long term, long nowNanos) {
    lastAppendNanos = getLaterTime(lastAppendNanos, nowNanos);
    elected |= term >= electionTerm;
  }

  synchronized Duration getAppendSilence(long nowNanos) {
    return Duration.ofNanos(Math.max(0, nowNanos - lastAppendNanos));
  }

  /** Called when this replica requests votes, and so no longer accepts appends of lower terms. */
  synchronized void recordCandidacy(long term) {
    if (term > electionTerm) {
      electionTerm = term;
      elected = false;
      predecessorEndNanos = lastAppendNanos;
    }
  }

  /** Must precede the counting of the vote. Votes after the election's end do not matter. */
  synchronized void recordVote(long term, Duration voterSilence, long nowNanos) {
    if (term == electionTerm && !elected) {
      predecessorEndNanos = getLaterTime(predecessorEndNanos, nowNanos - voterSilence.toNanos());
    }
  }

  /** Returns the bound for the term that this replica leads, or nowNanos if it needed no votes. */
  synchronized long getPredecessorEndNanos(long term, long nowNanos) {
    return term == electionTerm ? predecessorEndNanos : nowNanos;
  }

  private static long getLaterTime(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
