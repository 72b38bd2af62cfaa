package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.util.Waits;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A cluster whose nodes were started through the testkit, and so accept injected faults. */
public interface ControlledCluster {
  ClusterClient getClient();

  ClusterHosts getHosts();

  ProcessControl getProcesses();

  List<URI> listGatewayUris();

  /** Limits each direction of the node's link to the hosts; a bandwidthMbit of 0 is unlimited. */
  void setBandwidth(NodeSpec node, double bandwidthMbit);

  /** Starts (delta 1) or ends (delta -1) a partition of each node from its peers. */
  void adjustPartitions(Map<NodeSpec, PartitionedPeers> peersByNode, int delta);

  /**
   * Silently drops the traffic between nodes and every other process of peerRoles, until the
   * returned action runs. A host process in nodes must be running.
   */
  default Runnable partitionNodes(List<NodeSpec> nodes, Set<Role> peerRoles) {
    // Hosts cannot tell their callers' roles apart, so the callers drop the traffic.
    List<Integer> hostPorts =
        getHosts().listPorts(nodes.stream().filter(node -> node.role() == Role.HOST).toList());
    var peersByNode = new HashMap<NodeSpec, PartitionedPeers>();
    for (NodeSpec node : getProcesses().listNodes()) {
      var peers =
          new PartitionedPeers(
              nodes.contains(node) ? List.copyOf(peerRoles) : List.of(),
              peerRoles.contains(node.role()) ? hostPorts : List.of());
      if (node.role() != Role.HOST && !(peers.roles().isEmpty() && peers.hostPorts().isEmpty())) {
        peersByNode.put(node, peers);
      }
    }
    adjustPartitions(peersByNode, 1);
    // A node intercepts its host connections only once it has polled its first partition.
    Waits.sleepFor(Duration.ofMillis(2L * NetworkTable.POLL_INTERVAL_MS));
    return () -> adjustPartitions(peersByNode, -1);
  }
}
