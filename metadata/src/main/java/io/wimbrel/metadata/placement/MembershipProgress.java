package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.raft.ClusterSurvey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The state of a membership change at one survey. No I/O. */
record MembershipProgress(ReplicaPlacement placement, ClusterSurvey survey) {
  /**
   * Returns whether every member answers, no node is retiring, and no group is pending or moving.
   */
  boolean isIdle() {
    return placement.retiringNodes().isEmpty()
        && !placement.hasPendingGroups()
        && survey.getRespondents().containsAll(placement.nodes())
        && listMovingGroups().isEmpty();
  }

  List<String> listMovingGroups() {
    return streamGroupIndexes()
        .filter(groupIndex -> !survey.groups().get(groupIndex).isStable())
        .mapToObj(MetadataGroups::getGroupName)
        .toList();
  }

  /** Returns the disk space of the placed replicas that are not voters yet. */
  long sumReceivedBytes() {
    return streamGroupIndexes()
        .mapToLong(groupIndex ->
            placement.getGroupNodes(groupIndex).stream()
                .filter(node -> !survey.groups().get(groupIndex).voterNodes().contains(node))
                .mapToLong(
                    node -> survey.getDiskUsage(node).getReplicaBytesOrDefault(groupIndex, 0))
                .sum())
        .sum();
  }

  /** Describes the conditions under which the change cannot complete. */
  List<String> listErrors() {
    List<String> errors = new ArrayList<>();
    var disks =
        new DiskBudget(survey, streamGroupIndexes().mapToObj(placement::getGroupNodes).toList());
    for (Endpoint node : placement.listActiveNodes()) {
      if (!survey.getRespondents().contains(node)) {
        errors.add(node + " is unreachable");
      } else if (disks.isOvercommitted(node)) {
        errors.add(node + " lacks the disk space for its incoming replicas");
      }
    }
    streamGroupIndexes().forEach(groupIndex -> addGroupErrors(groupIndex, disks, errors));
    return errors;
  }

  String formatMessage() {
    return "Moving groups: %s; retiring nodes: %s; errors: %s"
        .formatted(listMovingGroups(), placement.retiringNodes(), listErrors());
  }

  private void addGroupErrors(int groupIndex, DiskBudget disks, List<String> errors) {
    ClusterSurvey.Group group = survey.groups().get(groupIndex);
    String groupName = MetadataGroups.getGroupName(groupIndex);
    List<Endpoint> nodes = placement.getGroupNodes(groupIndex);
    List<Endpoint> activeNodes = placement.listActiveNodes();
    if (!group.hasLeader()) {
      errors.add(groupName + " has no leader");
    }
    boolean lacksTarget =
        !activeNodes.containsAll(nodes)
            && !nodes.containsAll(activeNodes)
            && activeNodes.stream()
                .filter(node -> !nodes.contains(node) && !group.failedNodes().contains(node))
                .noneMatch(node -> disks.fitsReplica(node, groupIndex));
    for (Endpoint node : activeNodes) {
      if (group.failedNodes().contains(node) && (lacksTarget || nodes.contains(node))) {
        errors.add(
            "%s has failed on %s%s"
                .formatted(
                    groupName,
                    node,
                    disks.hasFailedWithoutSpace(node, groupIndex) ? " (disk full)" : ""));
      }
    }
    if (lacksTarget) {
      errors.add("no usable node has disk space for " + groupName);
    }
  }

  private IntStream streamGroupIndexes() {
    return IntStream.range(0, survey.groups().size());
  }
}
