package io.wimbrel.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.DiskUsage;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The state of every group, from one status request to each member.
 *
 * @param diskUsages by node, for those that answered
 * @param groups by group index
 */
public record ClusterSurvey(Map<Endpoint, DiskUsage> diskUsages, List<Group> groups) {
  /**
   * One group.
   *
   * @param voterNodes the leader's voters; empty without a leader
   * @param replicaNodes the respondents that run a replica that has not failed
   * @param failedNodes the respondents whose replica an error has stopped
   * @param placementComplete the placed replicas all agree that they are the only voters
   * @param replicaBytes the disk space of the leader's replica; of the largest one without a leader
   */
  public record Group(
      List<Endpoint> voterNodes,
      Set<Endpoint> replicaNodes,
      Set<Endpoint> failedNodes,
      boolean placementComplete,
      long replicaBytes) {
    /** Returns whether the last move is complete, including the deletion of its source replica. */
    public boolean isStable() {
      return placementComplete && voterNodes.containsAll(replicaNodes);
    }

    public boolean hasLeader() {
      return !voterNodes.isEmpty();
    }
  }

  public Set<Endpoint> getRespondents() {
    return diskUsages.keySet();
  }

  /** A node that did not answer has no free space and no replicas. */
  public DiskUsage getDiskUsage(Endpoint node) {
    return diskUsages.getOrDefault(node, DiskUsage.getDefaultInstance());
  }

  public static ClusterSurvey queryMembers(NodeContext context, ReplicaPlacement placement) {
    var answers =
        NodeStatuses.queryNodes(
            context.transport(),
            placement.nodes(),
            RaftStatusRequest.newBuilder().setIncludeDiskUsage(true).build());
    Map<Endpoint, DiskUsage> diskUsages =
        Maps.transformValues(answers.statuses(), RaftStatus::getDiskUsage);
    return new ClusterSurvey(
        diskUsages,
        IntStream.range(0, context.metadata().countGroups(placement))
            .mapToObj(groupIndex ->
                describeGroup(
                    answers.selectGroup(groupIndex),
                    placement.getGroupNodes(groupIndex),
                    Maps.transformValues(
                        diskUsages, usage -> usage.getReplicaBytesOrDefault(groupIndex, 0))))
            .toList());
  }

  private static Group describeGroup(
      GroupSurvey survey, List<Endpoint> placedNodes, Map<Endpoint, Long> replicaBytes) {
    List<String> voterIds =
        survey.findLeader().orElse(ReplicaStatus.getDefaultInstance()).getVoterIdsList();
    Set<Endpoint> failedNodes =
        Maps.filterValues(
                survey.replicas(), replica -> replica.getPhase() == ReplicaStatus.Phase.FAILED)
            .keySet();
    return new Group(
        voterIds.stream().map(ReplicaStatuses::getAddress).toList(),
        Sets.difference(survey.replicas().keySet(), failedNodes),
        failedNodes,
        StartupRules.isPlacementComplete(survey, placedNodes),
        survey
            .findLeader()
            .map(leader -> replicaBytes.get(ReplicaStatuses.getAddress(leader.getReplicaId())))
            .orElseGet(() -> replicaBytes.values().stream().reduce(0L, Math::max)));
  }
}
