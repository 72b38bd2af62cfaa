package io.wimbrel.testkit.cluster;

import java.net.URI;
import java.util.List;

/** A cluster whose nodes were started through the testkit, and so accept injected faults. */
public interface ControlledCluster {
  ClusterClient getClient();

  ClusterHosts getHosts();

  ProcessControl getProcesses();

  List<URI> listGatewayUris();

  /** Limits each direction of the node's link to the hosts; a bandwidthMbit of 0 is unlimited. */
  void setBandwidth(NodeSpec node, double bandwidthMbit);
}
