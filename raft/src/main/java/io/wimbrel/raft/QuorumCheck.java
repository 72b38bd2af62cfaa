package io.wimbrel.raft;

import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the groups that could not commit with only the nodes that this process reaches. */
public final class QuorumCheck {
  private QuorumCheck() {}

  public static List<String> listGroupsWithoutQuorum(NodeContext context) {
    var statuses =
        NodeStatuses.queryNodes(
            context.transport(),
            context.metadata().getPlacement().nodes(),
            RaftStatusRequest.getDefaultInstance());
    return IntStream.range(0, MetadataGroups.countGroups(context.metadata().getShardCount()))
        .filter(groupIndex -> !hasQuorum(statuses.selectGroup(groupIndex).replicas().values()))
        .mapToObj(MetadataGroups::getGroupName)
        .toList();
  }

  /** A joint configuration needs a majority of both its old and its new voters. */
  static boolean hasQuorum(Collection<ReplicaStatus> replicas) {
    List<ReplicaStatus> activeReplicas =
        replicas.stream()
            .filter(replica -> replica.getPhase() == ReplicaStatus.Phase.ACTIVE)
            .toList();
    List<String> activeIds = activeReplicas.stream().map(ReplicaStatus::getReplicaId).toList();
    return ReplicaStatuses.findMostAdvanced(activeReplicas)
        .filter(newest ->
            (newest.getJointConfiguration()
                    ? Stream.of(newest.getOldVoterIdsList(), newest.getNewVoterIdsList())
                    : Stream.of(newest.getVoterIdsList()))
                .allMatch(voterIds ->
                    2 * voterIds.stream().filter(activeIds::contains).count() > voterIds.size()))
        .isPresent();
  }
}
