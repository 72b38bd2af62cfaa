package io.wimbrel.raft;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides when a replica may create its group, take part in it or leave it. No I/O. */
final class StartupRules {
  private StartupRules() {}

  /**
   * Returns the initial voters for an empty replica: all placed or seeded replicas if the group is
   * new, an empty list if it must join an existing group, and nothing while that is unknown. A
   * group is new only if all of requiredNodes answer that they have no data for it, and no node has
   * seen a placement after creationVersion, which is 0 or a placement in which the group is
   * pending.
   */
  static Optional<List<String>> chooseInitialVoters(
      String replicaId,
      GroupSurvey survey,
      List<Endpoint> requiredNodes,
      List<Endpoint> placement,
      long creationVersion) {
    for (ReplicaStatus peer : survey.replicas().values()) {
      if (peer.getInitialVoterIdsList().contains(replicaId)) {
        return Optional.of(peer.getInitialVoterIdsList());
      }
    }
    if (survey.replicas().values().stream().anyMatch(peer -> peer.getPhase() != Phase.EMPTY)) {
      return Optional.of(List.of());
    }
    if (survey.placementVersion() > creationVersion
        || !survey.respondents().containsAll(requiredNodes)
        || !survey.replicas().keySet().containsAll(placement)) {
      return Optional.empty();
    }
    return Optional.of(
        survey.replicas().entrySet().stream()
            .filter(entry -> placement.contains(entry.getKey()) || entry.getValue().getSeeded())
            .map(entry -> entry.getValue().getReplicaId())
            .toList());
  }

  /**
   * Returns the nodes whose answers the replica at address still needs. Its disk may be an old
   * copy, so it needs every voter that the most advanced log names. A replica that lost its disk
   * answers under another id, which does not count; see {@link #findIdToInherit}.
   */
  static List<Endpoint> listMissingNodes(
      Endpoint address, GroupSurvey survey, List<Endpoint> placement, List<Endpoint> allNodes) {
    List<ReplicaStatus> answers = survey.listOpenReplicas();
    Optional<ReplicaStatus> mostAdvanced = ReplicaStatuses.findMostAdvanced(answers);
    if (mostAdvanced.isEmpty()) {
      return placement;
    }
    List<String> voterIds = mostAdvanced.get().getVoterIdsList();
    List<Endpoint> missing =
        new ArrayList<>(voterIds.stream().map(ReplicaStatuses::getAddress).distinct().toList());
    boolean soleVoter = missing.equals(List.of(address));
    if (soleVoter) {
      // Only the other nodes can tell whether voters were added after this disk was copied.
      missing = new ArrayList<>(allNodes);
      missing.removeIf(
          node -> survey.respondents().contains(node) && !survey.replicas().containsKey(node));
    }
    for (ReplicaStatus answer : answers) {
      Endpoint node = ReplicaStatuses.getAddress(answer.getReplicaId());
      if (soleVoter || node.equals(address) || voterIds.contains(answer.getReplicaId())) {
        missing.remove(node);
      }
    }
    return missing;
  }

  /**
   * Returns the id under which replica, which has replaced a lost disk, must run. A group of two
   * voters cannot commit the change to a new id. The other voter holds every committed entry, so
   * the empty disk can start as an old copy of the lost one. All other voters must be active, which
   * shows that none of their disks is old too.
   */
  static Optional<String> findIdToInherit(ReplicaStatus replica, GroupSurvey survey) {
    ReplicaStatus mostAdvanced = getMostAdvanced(survey);
    List<String> inactiveIds = new ArrayList<>(mostAdvanced.getVoterIdsList());
    survey.replicas().values().stream()
        .filter(peer -> peer.getPhase() == Phase.ACTIVE)
        .forEach(peer -> inactiveIds.remove(peer.getReplicaId()));
    Endpoint address = ReplicaStatuses.getAddress(replica.getReplicaId());
    return inactiveIds.stream()
        .filter(voterId ->
            inactiveIds.size() == 1
                && replica.getVoterIdsCount() == 0
                && !voterId.equals(replica.getReplicaId())
                && ReplicaStatuses.getAddress(voterId).equals(address)
                && ReplicaStatuses.listConfigurations(mostAdvanced).stream()
                    .anyMatch(voterIds -> voterIds.size() == 2 && voterIds.contains(voterId)))
        .findFirst();
  }

  /**
   * Returns the voter without which the check may proceed. Every majority of four or more voters
   * has a member that is neither this voter nor the starting replica. During a change, that must
   * hold for each configuration that contains the voter. Empty logs suspend no voter, because it
   * may hold a restored backup, which no majority has yet.
   */
  static Optional<String> chooseVoterToSuspend(GroupSurvey survey, List<Endpoint> missingNodes) {
    ReplicaStatus mostAdvanced = getMostAdvanced(survey);
    List<String> missingIds =
        mostAdvanced.getVoterIdsList().stream()
            .filter(voterId -> missingNodes.equals(List.of(ReplicaStatuses.getAddress(voterId))))
            .toList();
    boolean tolerated =
        missingIds.size() == 1
            && mostAdvanced.getLastPosition().getIndex() > 0
            && ReplicaStatuses.listConfigurations(mostAdvanced).stream()
                .allMatch(voterIds ->
                    voterIds.size() >= 4
                        || (!voterIds.isEmpty() && !voterIds.containsAll(missingIds)));
    return tolerated ? Optional.of(missingIds.getFirst()) : Optional.empty();
  }

  /**
   * Returns whether some majority consists of damaged logs and voters that did not answer. A write
   * that only they acknowledged is then in none of the answers.
   */
  static boolean hasDamagedMajority(GroupSurvey survey) {
    Map<Boolean, List<String>> idsByDamage =
        survey.listOpenReplicas().stream()
            .collect(
                Collectors.partitioningBy(
                    ReplicaStatus::getLogDamaged,
                    Collectors.mapping(ReplicaStatus::getReplicaId, Collectors.toList())));
    List<String> damagedIds = idsByDamage.getOrDefault(true, List.of());
    List<String> intactIds = idsByDamage.getOrDefault(false, List.of());
    return ReplicaStatuses.listConfigurations(getMostAdvanced(survey)).stream()
        .anyMatch(voterIds ->
            !Collections.disjoint(voterIds, damagedIds)
                && 2 * voterIds.stream().filter(intactIds::contains).count() < voterIds.size());
  }

  /**
   * Returns whether some log reaches the position of every fence. Otherwise the survey lacks a log
   * that may name other voters.
   */
  static boolean hasLogAtFence(GroupSurvey survey) {
    return reachesFence(
        computeFence(survey.listOpenReplicas()), getMostAdvanced(survey).getLastPosition());
  }

  /** Returns whether the same replicas answered both surveys, and named the same voters. */
  static boolean hasSameMembers(GroupSurvey first, GroupSurvey second) {
    return Lists.transform(first.listOpenReplicas(), ReplicaStatus::getReplicaId)
            .equals(Lists.transform(second.listOpenReplicas(), ReplicaStatus::getReplicaId))
        && getMostAdvanced(first)
            .getVoterIdsList()
            .equals(getMostAdvanced(second).getVoterIdsList())
        && ReplicaStatuses.listConfigurations(getMostAdvanced(first))
            .equals(ReplicaStatuses.listConfigurations(getMostAdvanced(second)));
  }

  private static ReplicaStatus getMostAdvanced(GroupSurvey survey) {
    return ReplicaStatuses.findMostAdvanced(survey.listOpenReplicas())
        .orElse(ReplicaStatus.getDefaultInstance());
  }

  /**
   * Returns the fence of a leader with a majority that does not count replicaId as a voter. That
   * fence keeps the replica from voting under an earlier configuration, and it becomes a voter only
   * by catching up with a leader. It needs no other answer, so it can replace a voter that is down.
   */
  static Optional<RaftFence> findNonVoterFence(String replicaId, GroupSurvey survey) {
    return survey
        .findLeader()
        .filter(leader -> !leader.getVoterIdsList().contains(replicaId))
        .map(leader -> computeFence(List.of(leader)));
  }

  /**
   * Returns a leader with a majority whose term is below that of some log. Unless an election fell
   * into the survey, that log was rebuilt while the leader's voters went on without it.
   */
  static Optional<ReplicaStatus> findDivergentLeader(GroupSurvey survey) {
    long logTerm = getMostAdvanced(survey).getLastPosition().getTerm();
    return survey.listLeaders().stream().filter(leader -> leader.getTerm() < logTerm).findFirst();
  }

  /**
   * Returns the replicas that can refill an outdated one: leaders, and sole voters, whose startup
   * check waits until the outdated replica is replaced.
   */
  static List<ReplicaStatus> listSuccessors(GroupSurvey survey) {
    List<ReplicaStatus> leaders = survey.listLeaders();
    return survey.listOpenReplicas().stream()
        .filter(replica ->
            leaders.contains(replica)
                || replica.getVoterIdsList().equals(List.of(replica.getReplicaId())))
        .toList();
  }

  /** Returns whether replica takes itself for the only voter although a longer log has others. */
  static boolean isOutdatedSoleVoter(ReplicaStatus replica, Collection<ReplicaStatus> peers) {
    long lastIndex = replica.getLastPosition().getIndex();
    return replica.getVoterIdsList().equals(List.of(replica.getReplicaId()))
        && peers.stream()
            .anyMatch(peer ->
                peer.getVoterIdsCount() > 0
                    && !peer.getVoterIdsList().equals(replica.getVoterIdsList())
                    && peer.getLastPosition().getIndex() >= lastIndex);
  }

  /** Returns whether the placed replicas all agree that they are the only voters, and one leads. */
  static boolean isPlacementComplete(GroupSurvey survey, List<Endpoint> placement) {
    List<ReplicaStatus> replicas =
        survey.listOpenReplicas().stream()
            .filter(
                replica -> placement.contains(ReplicaStatuses.getAddress(replica.getReplicaId())))
            .toList();
    Set<String> replicaIds =
        replicas.stream().map(ReplicaStatus::getReplicaId).collect(Collectors.toSet());
    return replicas.size() == placement.size()
        && replicas.stream().anyMatch(ReplicaStatus::getLeader)
        && replicas.stream()
            .allMatch(replica -> Set.copyOf(replica.getVoterIdsList()).equals(replicaIds));
  }

  /** Returns the maxima of the replicas' terms, log positions and fences. */
  static RaftFence computeFence(Collection<ReplicaStatus> replicas) {
    RaftFence fence = RaftFence.getDefaultInstance();
    for (ReplicaStatus replica : replicas) {
      var current =
          RaftFence.newBuilder().setTerm(replica.getTerm()).setPosition(replica.getLastPosition());
      fence = mergeFences(fence, mergeFences(replica.getFence(), current.build()));
    }
    return fence;
  }

  static RaftFence mergeFences(RaftFence first, RaftFence second) {
    LogPosition position =
        Collections.max(
            List.of(first.getPosition(), second.getPosition()), ReplicaStatuses.POSITION_ORDER);
    long term = Math.max(first.getTerm(), second.getTerm());
    return RaftFence.newBuilder().setTerm(term).setPosition(position).build();
  }

  static boolean allowsVote(RaftFence fence, long term, LogPosition candidatePosition) {
    return term > fence.getTerm() && reachesFence(fence, candidatePosition);
  }

  /**
   * A candidate must also reach its own fence. Otherwise its own vote and those of removed voters,
   * which have no fence, could elect it under an old configuration.
   */
  static boolean reachesFence(RaftFence fence, LogPosition position) {
    return ReplicaStatuses.POSITION_ORDER.compare(position, fence.getPosition()) >= 0;
  }
}
