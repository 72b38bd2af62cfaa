package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * On a leader: passes leadership to the preferred node unless that is slow, and away from this node
 * while it is slow. See journal/slow-metadata-node.md. Not thread-safe.
 */
final class LeadershipBalancer {
  /** A node that loses 35 to 50% of its processor time has 8 to 10 ms, and others have 1 to 3. */
  private static final long SLOW_DELAY_MICROS = 5000;

  /** A node is slow only beside a faster one, so equally loaded nodes keep their groups. */
  private static final int SLOW_FACTOR = 3;

  private final RaftGroup group;
  private long movableSinceNanos = System.nanoTime();
  private long previousAppliedIndex;

  LeadershipBalancer(RaftGroup group) {
    this.group = group;
  }

  /** Delays the next transfer by rebalanceDelay. */
  void restartDelay() {
    movableSinceNanos = System.nanoTime();
  }

  /** Returns false if this leader stays, whatever the state of the other replicas. */
  boolean mayTransferLeadership() {
    return !group.getPlacement().getFirst().equals(group.context().listenAddress())
        || group.getTimerDelayMicros() >= SLOW_DELAY_MICROS;
  }

  /** A replica is caught up while it has applied what any had at the previous survey. */
  void balanceLeadership(RaftNode<?> node, GroupSurvey survey) {
    List<Endpoint> placement = group.getPlacement();
    List<ReplicaStatus> candidates =
        (isSlow(group.getTimerDelayMicros(), survey) ? placement : placement.subList(0, 1))
            .stream()
                .filter(address -> !address.equals(group.context().listenAddress()))
                .map(survey.replicas()::get)
                .filter(Objects::nonNull)
                .filter(replica ->
                    !replica.getStateCorrupt()
                        && !replica.getLeaderId().isEmpty()
                        && replica.getAppliedIndex() >= previousAppliedIndex)
                .toList();
    Optional<ReplicaStatus> successor =
        candidates.stream()
            .filter(replica -> !isSlow(replica.getTimerDelayMicros(), survey))
            .findFirst();
    Duration elapsed = Duration.ofNanos(System.nanoTime() - movableSinceNanos);
    if (candidates.isEmpty()) {
      restartDelay();
    } else if (successor.isPresent() && elapsed.compareTo(group.settings().rebalanceDelay()) > 0) {
      restartDelay();
      node.transferLeadership(successor.get().getReplicaId());
    }
    previousAppliedIndex =
        survey.replicas().values().stream()
            .mapToLong(ReplicaStatus::getAppliedIndex)
            .max()
            .orElse(0);
  }

  private static boolean isSlow(long delayMicros, GroupSurvey survey) {
    return delayMicros >= SLOW_DELAY_MICROS
        && survey.replicas().values().stream()
            .filter(ReplicaStatus::hasTimerDelayMicros)
            .anyMatch(other -> delayMicros >= SLOW_FACTOR * other.getTimerDelayMicros());
  }
}
