package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a leader: makes the replicas on the placed nodes the group's voters, and returns leadership to
 * the preferred node. It sends nothing while both already hold. Not thread-safe.
 */
final class MembershipManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipManager.class);

  private final RaftGroup group;
  private CompletableFuture<Void> voterChange = CompletableFuture.completedFuture(null);
  private long lastSurveyNanos = System.nanoTime();
  private long caughtUpSinceNanos = System.nanoTime();
  private long previousAppliedIndex;

  MembershipManager(RaftGroup group) {
    this.group = group;
  }

  boolean isChangingVoters() {
    return !voterChange.isDone();
  }

  void maintainGroup(RaftNode<?> node) {
    long nowNanos = System.nanoTime();
    if (!node.isLeader()) {
      caughtUpSinceNanos = nowNanos;
    } else if (isChangingVoters()) {
      // The library notices that a replica has caught up only when it acknowledges an append.
      node.appendEmptyEntry();
    } else if (nowNanos - lastSurveyNanos > group.settings().electionTimeout().toNanos() / 4) {
      lastSurveyNanos = nowNanos;
      checkPlacement(node);
    }
  }

  private void checkPlacement(RaftNode<?> node) {
    List<Endpoint> placement = group.getPlacement();
    List<String> voterIds = node.listVoterIds();
    boolean preferred = placement.getFirst().equals(group.context().listenAddress());
    if (preferred
        && voterIds.size() == placement.size()
        && node.listResponsiveVoters().containsAll(placement)) {
      return;
    }
    GroupSurvey survey = group.queryPlacedNodes(placement).orElse(null);
    if (survey == null) {
      return;
    }
    List<String> targetIds = chooseVoters(voterIds, survey, placement);
    if (!Set.copyOf(targetIds).equals(Set.copyOf(voterIds))) {
      LOGGER.info("Changing the voters of {} from {} to {}", group.name(), voterIds, targetIds);
      caughtUpSinceNanos = System.nanoTime();
      voterChange = node.changeVoters(targetIds);
    } else if (!preferred) {
      balanceLeadership(node, survey);
    }
  }

  /**
   * Returns the active replicas on placed nodes. Until every placed node has one, current voters
   * stay, except those whose node now runs another replica.
   */
  static List<String> chooseVoters(
      List<String> voterIds, GroupSurvey survey, List<Endpoint> placement) {
    Map<Endpoint, String> idsByNode = new LinkedHashMap<>();
    survey
        .replicas()
        .forEach((address, replica) -> {
          if (replica.getPhase() == Phase.ACTIVE) {
            idsByNode.put(address, replica.getReplicaId());
          }
        });
    if (idsByNode.size() < placement.size()) {
      voterIds.forEach(
          voterId -> idsByNode.putIfAbsent(ReplicaStatuses.getAddress(voterId), voterId));
    }
    return List.copyOf(idsByNode.values());
  }

  /**
   * The preferred replica is caught up while it has applied what any had at the previous survey.
   */
  private void balanceLeadership(RaftNode<?> node, GroupSurvey survey) {
    ReplicaStatus preferred = survey.replicas().get(group.getPlacement().getFirst());
    long nowNanos = System.nanoTime();
    if (preferred == null
        || preferred.getLeaderId().isEmpty()
        || preferred.getAppliedIndex() < previousAppliedIndex) {
      caughtUpSinceNanos = nowNanos;
    } else if (nowNanos - caughtUpSinceNanos > group.settings().rebalanceDelay().toNanos()) {
      caughtUpSinceNanos = nowNanos;
      node.transferLeadership(preferred.getReplicaId());
    }
    previousAppliedIndex =
        survey.replicas().values().stream()
            .mapToLong(ReplicaStatus::getAppliedIndex)
            .max()
            .orElse(0);
  }
}
