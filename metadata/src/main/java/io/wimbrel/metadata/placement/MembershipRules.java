package io.wimbrel.metadata.placement;

import com.google.common.collect.Sets;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.MembershipChange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Validates and applies a request to add or retire metadata nodes, or to change their sites. No
 * I/O.
 */
final class MembershipRules {
  private MembershipRules() {}

  /** Returns placement with the changed members. Repeating a change has no effect. */
  static ReplicaPlacement changeMembers(
      ReplicaPlacement placement, MembershipChange change, int configuredNodeCount) {
    List<Endpoint> addedNodes = ReplicaPlacement.parseAddresses(change.getAddedNodes());
    Set<Endpoint> nodes = new LinkedHashSet<>(placement.nodes());
    nodes.addAll(addedNodes);
    Set<Endpoint> retiringNodes = new LinkedHashSet<>(placement.retiringNodes());
    retiringNodes.addAll(ReplicaPlacement.parseAddresses(change.getRetiredNodes()));
    retiringNodes.retainAll(nodes);
    addedNodes.forEach(retiringNodes::remove);

    // After a rollback to an old disk, only its configuration can tell a sole node that it has
    // peers.
    if (configuredNodeCount == 1 && nodes.size() > placement.nodes().size()) {
      throw new IllegalArgumentException(
          "metadata_nodes has one entry; list the new nodes in it and restart the existing node");
    }
    int remainingCount = nodes.size() - retiringNodes.size();
    int minimumCount = Math.min(ReplicaPlacement.MIN_REPLICA_COUNT, configuredNodeCount);
    if (!retiringNodes.isEmpty() && remainingCount < minimumCount) {
      throw new IllegalArgumentException(
          "at least %d metadata nodes must remain, but retiring %s would leave %d; add a node first"
              .formatted(minimumCount, retiringNodes, remainingCount));
    }
    var changed =
        new ReplicaPlacement(
            placement.version(),
            List.copyOf(nodes),
            List.copyOf(retiringNodes),
            placement.groups(),
            placement.sites().merge(Sites.parse(change.getSitesMap())),
            placement.addition());
    checkSites(placement, changed);
    return changed;
  }

  private static void checkSites(ReplicaPlacement previous, ReplicaPlacement changed) {
    Set<Endpoint> nodesWithSite = changed.sites().namesByNode().keySet();
    if (previous.sites().namesByNode().keySet().containsAll(previous.nodes())
        && !nodesWithSite.containsAll(changed.nodes())) {
      throw new IllegalArgumentException(
          "every metadata node has a site, so %s needs one too; add it as HOST:PORT@SITE"
              .formatted(Sets.difference(Set.copyOf(changed.nodes()), nodesWithSite)));
    }
    if (!previous.retiringNodes().containsAll(changed.retiringNodes())
        && previous.canSpreadGroups(ReplicaPlacement.MIN_REPLICA_COUNT)
        && !changed.canSpreadGroups(ReplicaPlacement.MIN_REPLICA_COUNT)) {
      throw new IllegalArgumentException(
          "three sites must remain, but retiring %s would leave %s; add a node in a third site first"
              .formatted(
                  changed.retiringNodes(),
                  changed.sites().retainNodes(changed.listActiveNodes()).namesByNode()));
    }
  }
}
