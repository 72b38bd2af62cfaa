package io.wimbrel.raft;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a leader: makes the replicas on the placed nodes the group's voters, and runs the {@link
 * LeadershipBalancer}. It sends nothing while neither has work. Not thread-safe.
 *
 * <p>It also removes a dead voter while one more fault would stop the group: one of three, or one
 * of two among five. The majority keeps its size, and the others can restart without that answer.
 * The voter returns once its replica is active again.
 */
final class MembershipManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipManager.class);

  private final RaftGroup group;
  private final LeadershipBalancer leadership;

  /** When each voter that does not answer this leader was first found so. */
  private final Map<String, Long> firstMissNanosByVoter = new HashMap<>();

  private CompletableFuture<Void> voterChange = CompletableFuture.completedFuture(null);
  private long lastSurveyNanos = System.nanoTime();

  MembershipManager(RaftGroup group) {
    this.group = group;
    leadership = new LeadershipBalancer(group);
  }

  boolean isChangingVoters() {
    return !voterChange.isDone();
  }

  void maintainGroup(RaftNode<?> node) {
    long nowNanos = System.nanoTime();
    if (!node.isLeader()) {
      firstMissNanosByVoter.clear();
      leadership.restartDelay();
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
    List<Endpoint> responsiveNodes = node.listResponsiveVoters();
    recordSilentVoters(voterIds, responsiveNodes);
    if (!leadership.mayTransferLeadership()
        && voterIds.size() == placement.size()
        && responsiveNodes.containsAll(placement)) {
      leadership.restartDelay();
      return;
    }
    GroupSurvey survey = group.queryPlacedNodes(placement).orElse(null);
    if (survey == null) {
      return;
    }
    // Adding a replica of a later recovery would raise this leader's term above that recovery.
    if (StartupRules.findDivergentLeader(survey)
        .filter(leader ->
            ReplicaStatuses.getAddress(leader.getReplicaId())
                .equals(group.context().listenAddress()))
        .isPresent()) {
      return;
    }
    if (!node.canSendSnapshot()) {
      return;
    }
    List<String> chosenIds =
        deferSiteDependence(voterIds, chooseVoters(voterIds, survey, placement), placement);
    List<String> targetIds =
        Set.copyOf(chosenIds).equals(Set.copyOf(voterIds))
            ? removeDeadVoter(voterIds, survey)
            : chosenIds;
    if (!Set.copyOf(targetIds).equals(Set.copyOf(voterIds))) {
      LOGGER.info("Changing the voters of {} from {} to {}", group.name(), voterIds, targetIds);
      leadership.restartDelay();
      voterChange = node.changeVoters(targetIds);
    } else {
      leadership.balanceLeadership(node, survey);
    }
  }

  private void recordSilentVoters(List<String> voterIds, List<Endpoint> responsiveNodes) {
    List<String> silentIds =
        voterIds.stream()
            .filter(voterId -> !responsiveNodes.contains(ReplicaStatuses.getAddress(voterId)))
            .toList();
    firstMissNanosByVoter.keySet().retainAll(silentIds);
    silentIds.forEach(voterId -> firstMissNanosByVoter.putIfAbsent(voterId, System.nanoTime()));
  }

  private List<String> removeDeadVoter(List<String> voterIds, GroupSurvey survey) {
    List<String> deadIds =
        voterIds.stream().filter(voterId -> isDead(voterId, voterIds.size(), survey)).toList();
    boolean removable =
        !deadIds.isEmpty()
            && deadIds.size() == firstMissNanosByVoter.size()
            && voterIds.size() == 2 * deadIds.size() + 1;
    return voterIds.stream()
        .filter(voterId -> !removable || !voterId.equals(deadIds.getFirst()))
        .toList();
  }

  /**
   * A stopped or failed voter of three could not help before its startup check, which needs both
   * other voters, so it is dead at once. Any other may return and count without them, and stays for
   * metadata_replacement_delay_s.
   */
  private boolean isDead(String voterId, int voterCount, GroupSurvey survey) {
    Long firstMissNanos = firstMissNanosByVoter.get(voterId);
    if (firstMissNanos == null) {
      return false;
    }
    Endpoint node = ReplicaStatuses.getAddress(voterId);
    boolean stopped = survey.refusingNodes().contains(node) || survey.hasPhase(node, Phase.FAILED);
    long delayNanos =
        TimeUnit.SECONDS.toNanos(group.context().config().metadataReplacementDelayS());
    return (stopped && voterCount == 3)
        || ((stopped || !survey.respondents().contains(node))
            && System.nanoTime() - firstMissNanos >= delayNanos);
  }

  /**
   * Returns chosenIds, but without further nodes if they would depend more on one site than both
   * the current and the placed voters do.
   */
  private List<String> deferSiteDependence(
      List<String> voterIds, List<String> chosenIds, List<Endpoint> placement) {
    Sites sites = group.context().metadata().getPlacement().sites();
    List<Endpoint> voterNodes = Lists.transform(voterIds, ReplicaStatuses::getAddress);
    boolean deferred =
        sites.compareLargestSiteToHalf(Lists.transform(chosenIds, ReplicaStatuses::getAddress))
            > Math.max(
                sites.compareLargestSiteToHalf(voterNodes),
                sites.compareLargestSiteToHalf(placement));
    return chosenIds.stream()
        .filter(voterId -> !deferred || voterNodes.contains(ReplicaStatuses.getAddress(voterId)))
        .toList();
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
}
