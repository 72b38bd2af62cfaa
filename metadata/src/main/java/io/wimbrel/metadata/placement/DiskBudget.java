package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.DiskUsage;
import io.wimbrel.raft.ClusterSurvey;
import io.wimbrel.raft.DiskUsages;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The disk space that nodes have left under a planned placement. A replica that has fallen behind
 * keeps its data while it receives a snapshot, so a node needs a reserve: free space for a second
 * copy of its largest replica. The space of an outgoing replica is free only once it is deleted.
 *
 * @param groups the planned nodes by group index; later changes to the lists are visible
 */
record DiskBudget(ClusterSurvey survey, List<List<Endpoint>> groups) {
  /** A target keeps more than one reserve, so that compactions do not reverse the move. */
  private static final int TARGET_RESERVE_COUNT = 2;

  /** Returns whether a replica of the group fits on node, without any reserve. */
  boolean fitsReplica(Endpoint node, int groupIndex) {
    return computeFreeBytes(node) >= getReplicaBytes(groupIndex);
  }

  /** An outgoing replica counts here, because it grows while its transfer retains a snapshot. */
  boolean fitsReplicaWithReserve(Endpoint node, int groupIndex) {
    long replicaBytes = getReplicaBytes(groupIndex);
    long reserveBytes =
        survey.getDiskUsage(node).getReplicaBytesMap().keySet().stream()
            .mapToLong(this::getReplicaBytes)
            .reduce(Math.max(replicaBytes, computeReserveBytes(node)), Math::max);
    return computeFreeBytes(node) - replicaBytes >= TARGET_RESERVE_COUNT * reserveBytes;
  }

  /**
   * Returns whether node would lack its reserve by the time that the group's replica could have
   * left it. An outgoing replica of more than twice that size is still on the disk then.
   */
  boolean lacksReserve(Endpoint node, int groupIndex) {
    long freeBytes = computeFreeBytes(node);
    long reserveBytes = computeReserveBytes(node);
    for (var replica : survey.getDiskUsage(node).getReplicaBytesMap().entrySet()) {
      long replicaBytes = getReplicaBytes(replica.getKey());
      if (replicaBytes > 2 * getReplicaBytes(groupIndex)) {
        reserveBytes = Math.max(reserveBytes, replicaBytes);
      } else if (!groups.get(replica.getKey()).contains(node)) {
        freeBytes += replica.getValue();
      }
    }
    return freeBytes < reserveBytes;
  }

  /** Returns whether the group's replica on node has failed, and lacks the space to catch up. */
  boolean hasFailedWithoutSpace(Endpoint node, int groupIndex) {
    return survey.groups().get(groupIndex).failedNodes().contains(node)
        && survey.getDiskUsage(node).getFreeBytes()
            < Math.max(DiskUsages.MIN_RESTART_FREE_BYTES, getReplicaBytes(groupIndex));
  }

  /** Returns whether the replicas that node is receiving exceed its free space. */
  boolean isOvercommitted(Endpoint node) {
    return computeFreeBytes(node) < 0;
  }

  /** Returns the free space after the incoming replicas have arrived. */
  private long computeFreeBytes(Endpoint node) {
    DiskUsage usage = survey.getDiskUsage(node);
    return usage.getFreeBytes()
        - streamGroupIndexes(node)
            .filter(groupIndex -> !survey.groups().get(groupIndex).voterNodes().contains(node))
            .mapToLong(groupIndex ->
                Math.max(
                    0, getReplicaBytes(groupIndex) - usage.getReplicaBytesOrDefault(groupIndex, 0)))
            .sum();
  }

  private long computeReserveBytes(Endpoint node) {
    return streamGroupIndexes(node).mapToLong(this::getReplicaBytes).max().orElse(0);
  }

  private IntStream streamGroupIndexes(Endpoint node) {
    return IntStream.range(0, groups.size())
        .filter(groupIndex -> groups.get(groupIndex).contains(node));
  }

  private long getReplicaBytes(int groupIndex) {
    return survey.groups().get(groupIndex).replicaBytes();
  }
}
