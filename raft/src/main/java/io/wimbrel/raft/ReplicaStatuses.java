package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Comparisons and accessors for replica statuses. */
final class ReplicaStatuses {
  static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private ReplicaStatuses() {}

  static LogPosition createPosition(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  /** Describes a replica whose files are not open, so that even its id is unknown. */
  static ReplicaStatus createUnopenedStatus(int groupIndex, Phase phase) {
    return ReplicaStatus.newBuilder()
        .setGroupIndex(groupIndex)
        .setGroupName(MetadataGroups.getGroupName(groupIndex))
        .setPhase(phase)
        .build();
  }

  static Endpoint getAddress(String replicaId) {
    return Endpoint.parse(replicaId.substring(0, replicaId.lastIndexOf(':')));
  }

  /** Returns whether the status includes the term, the last position and the voters. */
  static boolean isLogOpen(ReplicaStatus status) {
    return status.getPhase() == Phase.WAITING || status.getPhase() == Phase.ACTIVE;
  }

  /** Includes a leader itself, but not a sole voter that awaits its startup check. */
  static boolean followsLeader(ReplicaStatus status) {
    return status.getPhase() == Phase.ACTIVE && !status.getLeaderId().isEmpty();
  }

  /**
   * Returns the sets of voters of which a commit may need a majority: two during a change. They are
   * empty if an earlier build reports a change.
   */
  static List<List<String>> listConfigurations(ReplicaStatus status) {
    return status.getJointConfiguration()
        ? List.of(status.getOldVoterIdsList(), status.getNewVoterIdsList())
        : List.of(status.getVoterIdsList());
  }

  /** Returns the first replica with the highest log position among those that know any voters. */
  static Optional<ReplicaStatus> findMostAdvanced(Collection<ReplicaStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.getVoterIdsCount() > 0)
        .max(Comparator.comparing(ReplicaStatus::getLastPosition, POSITION_ORDER));
  }
}
