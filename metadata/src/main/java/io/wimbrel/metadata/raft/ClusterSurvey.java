package io.wimbrel.metadata.raft;

import com.google.common.collect.Maps;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The state of every group, from one status request to each member.
 *
 * @param groups by group index
 */
public record ClusterSurvey(Set<Endpoint> respondents, List<Group> groups) {
  /**
   * One group.
   *
   * @param voterNodes the leader's voters; empty without a leader
   * @param replicaNodes the respondents that run a replica that has not failed
   * @param placementComplete the placed replicas all agree that they are the only voters
   */
  public record Group(
      List<Endpoint> voterNodes, Set<Endpoint> replicaNodes, boolean placementComplete) {
    /** Returns whether the last move is complete, including the deletion of its source replica. */
    public boolean isStable() {
      return placementComplete && voterNodes.containsAll(replicaNodes);
    }

    public boolean hasLeader() {
      return !voterNodes.isEmpty();
    }
  }

  public static ClusterSurvey queryMembers(NodeContext context, ReplicaPlacement placement) {
    var answers =
        NodeStatuses.queryNodes(
            context.transport(), placement.nodes(), RaftStatusRequest.getDefaultInstance());
    return new ClusterSurvey(
        answers.statuses().keySet(),
        IntStream.range(0, MetadataGroups.countGroups(context.config().shardCount()))
            .mapToObj(groupIndex ->
                describeGroup(answers.selectGroup(groupIndex), placement.getGroupNodes(groupIndex)))
            .toList());
  }

  private static Group describeGroup(GroupSurvey survey, List<Endpoint> placedNodes) {
    List<String> voterIds =
        survey.findLeader().orElse(ReplicaStatus.getDefaultInstance()).getVoterIdsList();
    return new Group(
        voterIds.stream().map(ReplicaStatuses::getAddress).toList(),
        Maps.filterValues(
                survey.replicas(), replica -> replica.getPhase() != ReplicaStatus.Phase.FAILED)
            .keySet(),
        StartupRules.isPlacementComplete(survey, placedNodes));
  }
}
