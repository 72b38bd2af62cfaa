package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.util.Set;

/**
 * What a placement must achieve besides balance.
 *
 * @param replicaCount the size of each group, if the cluster has that many nodes
 * @param deadNodes the members whose replicas are replaced
 */
record PlacementGoal(int replicaCount, Set<Endpoint> deadNodes) {
  /**
   * Dead nodes count, so that an outage never lowers the number of failures that a group survives.
   * Three replicas that survive the loss of a site are preferred to five that do not.
   */
  int computeGroupSize(ReplicaPlacement placement) {
    return placement.listActiveNodes().size() >= replicaCount
            && (placement.canSpreadGroups(replicaCount)
                || !placement.canSpreadGroups(ReplicaPlacement.MIN_REPLICA_COUNT))
        ? replicaCount
        : ReplicaPlacement.MIN_REPLICA_COUNT;
  }
}
