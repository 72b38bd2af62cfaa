package io.wimbrel.raft;

import com.google.common.collect.Comparators;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Lets the most advanced voter start an election once a majority has lost its leader. The library's
 * random timer needs up to 2.5 election timeouts, and remains as the fallback. An early election
 * skips the pre-vote, so it runs once per lost leader. Not thread-safe.
 */
final class EarlyElection {
  private final RaftGroup group;
  private final String replicaId;

  /** The required silence if every voter answers or refuses the connection. */
  private final Duration minSilence;

  private final Duration surveyTimeout;

  /**
   * The required silence if a voter does not answer. With surveyTimeout, it is the 0.9 election
   * timeouts without a majority after which the library's leader steps down by itself.
   */
  private final Duration minSilenceAfterTimeout;

  private boolean allowed = true;
  private long nextSurveyNanos = System.nanoTime();

  EarlyElection(RaftGroup group, String replicaId) {
    this.group = group;
    this.replicaId = replicaId;
    minSilence = group.settings().electionTimeout().dividedBy(5);
    surveyTimeout = minSilence;
    minSilenceAfterTimeout = group.settings().electionTimeout().multipliedBy(7).dividedBy(10);
  }

  /** Returns the time until {@link #startElectionIfDue} can have an effect; negative if it can. */
  Duration computeIdleTime(RaftNode<?> node) {
    return Comparators.max(
        minSilence.minus(node.getLeaderSilence()),
        Comparators.min(minSilence, Duration.ofNanos(nextSurveyNanos - System.nanoTime())));
  }

  void startElectionIfDue(RaftNode<?> node) {
    long startNanos = System.nanoTime();
    if (node.getLeaderSilence().compareTo(minSilence) < 0) {
      allowed |= node.hasLeader();
      nextSurveyNanos = startNanos;
      return;
    }
    if (!allowed || startNanos - nextSurveyNanos < 0) {
      return;
    }
    List<String> voterIds = node.listVoterIds();
    GroupSurvey survey = queryVoters(voterIds);
    List<ReplicaStatus> voters =
        survey.replicas().values().stream()
            .filter(replica -> voterIds.contains(replica.getReplicaId()))
            .toList();
    if (2 * voters.size() <= voterIds.size()
        || voters.stream().anyMatch(voter -> voter.getPhase() != ReplicaStatus.Phase.ACTIVE)) {
      return;
    }
    Duration requiredSilence =
        survey.timedOutNodes().isEmpty() ? minSilence : minSilenceAfterTimeout;
    Duration missingSilence =
        requiredSilence.minusMillis(
            voters.stream().mapToLong(ReplicaStatus::getLeaderSilenceMs).min().orElseThrow());
    if (missingSilence.isPositive()) {
      // Without the margin, a survey that is answered faster than this one would come too early.
      nextSurveyNanos = startNanos + missingSilence.plus(surveyTimeout.dividedBy(8)).toNanos();
    } else if (node.getLeaderSilence().compareTo(requiredSilence) >= 0
        && ReplicaStatuses.findMostAdvanced(voters)
            .map(ReplicaStatus::getReplicaId)
            .equals(Optional.of(replicaId))) {
      allowed = false;
      node.startElection();
    }
  }

  /** Lists the voters in the order of the placement, so that its preferred leader wins a tie. */
  private GroupSurvey queryVoters(List<String> voterIds) {
    List<Endpoint> placement = group.getPlacement();
    List<Endpoint> nodes =
        voterIds.stream()
            .map(ReplicaStatuses::getAddress)
            .distinct()
            .sorted(
                Comparator.comparingInt(
                    node -> placement.contains(node) ? placement.indexOf(node) : placement.size()))
            .toList();
    var request = RaftStatusRequest.newBuilder().setGroupIndex(group.index()).setSyncLog(true);
    return NodeStatuses.queryNodes(
            group.context().transport(), nodes, request.build(), surveyTimeout)
        .selectGroup(group.index());
  }
}
