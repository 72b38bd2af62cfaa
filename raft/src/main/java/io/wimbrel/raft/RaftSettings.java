package io.wimbrel.raft;

import java.time.Duration;

/**
 * Timing and size limits of every group.
 *
 * @param electionTimeout the leader silence after which a follower may start an election
 * @param snapshotLogBytes the applied log bytes that trigger a snapshot
 * @param rebalanceDelay how long the preferred leader must be caught up before it takes over
 * @param restartDelay the delay before a replica reopens its log after a storage error
 */
record RaftSettings(
    Duration electionTimeout,
    long snapshotLogBytes,
    Duration rebalanceDelay,
    Duration restartDelay) {
  static final RaftSettings DEFAULT =
      new RaftSettings(
          Duration.ofSeconds(2), 64L << 20, Duration.ofSeconds(15), Duration.ofSeconds(10));
}
