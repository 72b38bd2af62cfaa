package io.wimbrel.raft;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The voters that missed a peer's startup check. Such a voter may count a vote or acknowledgement
 * that the peer's old disk has lost, so this replica must not complete its majority. Its requests
 * are rejected until it has reported its term, and afterwards up to that term.
 *
 * <p>Nothing is stored: after a restart, this replica's own check reaches or suspends every voter.
 * Thread-safe.
 */
final class SuspendedVoters {
  /** One suspension. A later one of the same voter replaces it. */
  static final class Suspension {
    private volatile long lastRejectedTerm = Long.MAX_VALUE;

    /** voterTerm must have been requested from the voter after this suspension began. */
    void limitToTerm(long voterTerm) {
      lastRejectedTerm = voterTerm;
    }
  }

  private final Map<String, Suspension> suspensions = new ConcurrentHashMap<>();

  void suspendVoter(String voterId) {
    suspensions.put(voterId, new Suspension());
  }

  boolean allowsRequest(String senderId, long term) {
    Suspension suspension = suspensions.get(senderId);
    return suspension == null || term > suspension.lastRejectedTerm;
  }

  /** Returns the suspensions whose voter has not reported its term, by voter id. */
  Map<String, Suspension> listUnlimited() {
    return Map.copyOf(
        Maps.filterValues(
            Map.copyOf(suspensions), suspension -> suspension.lastRejectedTerm == Long.MAX_VALUE));
  }
}
