package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The replicas on all metadata nodes, for operators.
 *
 * @param siteDependentGroups the groups that the loss of one site would stop, if any node has a
 *     site
 */
public record ReplicaListing(
    List<Row> replicas,
    List<Endpoint> unreachableNodes,
    Sites sites,
    List<String> siteDependentGroups) {
  /** One replica. Its role is leader, follower or non-voter; unknown while its log is closed. */
  public record Row(
      int groupIndex,
      String group,
      Endpoint node,
      String phase,
      String role,
      long term,
      long appliedIndex) {}

  public static ReplicaListing queryReplicas(NodeContext context) {
    var placement = context.metadata().getPlacementCache().refreshPlacement();
    List<Endpoint> nodes = placement.nodes();
    Map<Endpoint, RaftStatus> statuses =
        NodeStatuses.queryNodes(context.transport(), nodes, RaftStatusRequest.getDefaultInstance())
            .statuses();
    // A replica that was removed while it was down still takes itself for a voter.
    Map<Integer, ReplicaStatus> mostAdvancedByGroup =
        statuses.values().stream()
            .flatMap(status -> status.getReplicasList().stream())
            .collect(
                Collectors.toMap(
                    ReplicaStatus::getGroupIndex,
                    replica -> replica,
                    (first, second) ->
                        ReplicaStatuses.findMostAdvanced(List.of(first, second)).orElse(first)));
    Sites sites = placement.sites();
    var listing =
        new ReplicaListing(
            new ArrayList<>(),
            nodes.stream().filter(node -> !statuses.containsKey(node)).toList(),
            sites,
            mostAdvancedByGroup.values().stream()
                .filter(replica ->
                    !sites.equals(Sites.NONE) && dependsOnSite(replica, sites, statuses.keySet()))
                .map(ReplicaStatus::getGroupName)
                .sorted()
                .toList());
    statuses.forEach((node, status) -> {
      Map<Integer, ReplicaStatus> statusByGroup = new HashMap<>();
      IntStream.range(0, context.metadata().countGroups(placement))
          .filter(index -> placement.getGroupNodes(index).contains(node))
          .forEach(index ->
              statusByGroup.put(
                  index,
                  ReplicaStatuses.createUnopenedStatus(index, ReplicaStatus.Phase.STARTING)));
      status
          .getReplicasList()
          .forEach(replica -> statusByGroup.put(replica.getGroupIndex(), replica));
      for (ReplicaStatus replica : statusByGroup.values()) {
        listing.replicas.add(
            createRow(
                node, replica, mostAdvancedByGroup.getOrDefault(replica.getGroupIndex(), replica)));
      }
    });
    listing.replicas.sort(Comparator.comparingInt(Row::groupIndex));
    return listing;
  }

  /** Returns whether every replica is an active voter with the same applied index as its peers. */
  public boolean hasConverged() {
    Map<Integer, Long> appliedIndexByGroup = new HashMap<>();
    return unreachableNodes.isEmpty()
        && replicas.stream()
            .allMatch(row ->
                isActiveVoter(row)
                    && appliedIndexByGroup.computeIfAbsent(
                            row.groupIndex(), _ -> row.appliedIndex())
                        == row.appliedIndex());
  }

  /**
   * Returns whether one node may stop: every group has a leader, and every replica is an active
   * voter that has applied all that any peer had applied in the earlier listing.
   */
  public boolean hasCaughtUp(ReplicaListing earlier) {
    Map<Integer, Long> appliedIndexByGroup =
        earlier.replicas.stream()
            .collect(Collectors.toMap(Row::groupIndex, Row::appliedIndex, Math::max));
    return unreachableNodes.isEmpty()
        && hasLeaders()
        && earlier.hasLeaders()
        && replicas.stream()
            .allMatch(row ->
                isActiveVoter(row)
                    && row.appliedIndex()
                        >= appliedIndexByGroup.getOrDefault(row.groupIndex(), 0L));
  }

  /** Only a group with a leader has an applied index that covers its acknowledged writes. */
  public boolean hasLeaders() {
    return !replicas.isEmpty()
        && replicas.stream()
            .filter(row -> row.role().equals("leader"))
            .map(Row::groupIndex)
            .collect(Collectors.toSet())
            .containsAll(replicas.stream().map(Row::groupIndex).toList());
  }

  /** Returns whether the reachable voters outside some site are no majority. */
  private static boolean dependsOnSite(
      ReplicaStatus replica, Sites sites, Set<Endpoint> reachableNodes) {
    List<Endpoint> voters =
        replica.getVoterIdsList().stream()
            .map(ReplicaStatuses::getAddress)
            .filter(reachableNodes::contains)
            .toList();
    return voters.stream()
        .anyMatch(node ->
            2 * (voters.size() - sites.countNodesInSite(voters, node))
                <= replica.getVoterIdsCount());
  }

  private static boolean isActiveVoter(Row row) {
    return row.phase().equals("active") && !row.role().equals("non-voter");
  }

  /** A replica that is being added does not count until that change has ended. */
  private static boolean isVoter(ReplicaStatus source, String replicaId) {
    return (source.getOldVoterIdsCount() > 0
            ? source.getOldVoterIdsList()
            : source.getVoterIdsList())
        .contains(replicaId);
  }

  private static Row createRow(Endpoint node, ReplicaStatus status, ReplicaStatus mostAdvanced) {
    String role = "unknown";
    if (status.getLeader()) {
      role = "leader";
    } else if (ReplicaStatuses.isLogOpen(status)) {
      boolean voter =
          Stream.of(status, mostAdvanced)
              .allMatch(source -> isVoter(source, status.getReplicaId()));
      role = voter ? "follower" : "non-voter";
    }
    // Scripts restart the next node once every replica is active, which must imply that it votes.
    String phase =
        status.getPhase() == ReplicaStatus.Phase.ACTIVE && role.equals("non-voter")
            ? "changing"
            : status.getPhase().name().toLowerCase(Locale.ROOT);
    return new Row(
        status.getGroupIndex(),
        status.getGroupName(),
        node,
        phase,
        role,
        status.getTerm(),
        status.getAppliedIndex());
  }
}
