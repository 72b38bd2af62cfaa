package io.wimbrel.testkit.distributed;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterHosts;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ControlledCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.HostControlClient;
import java.net.URI;
import java.util.List;

/** A new cluster of {@link ScenarioNode} processes, as its runner sees it. */
public final class DistributedCluster implements ControlledCluster, AutoCloseable {
  private final ResourceStack resources;
  private final ClusterClient client;
  private final RemoteProcesses processes;
  private final ClusterHosts hosts;

  private DistributedCluster(
      ClusterConfig config, Endpoint address, ClusterOptions options, ResourceStack resources) {
    this.resources = resources;
    client = resources.addResource(new ClusterClient(config));
    processes = new RemoteProcesses(client.getContext().transport(), options);
    // A separate event loop keeps the runner's other calls from delaying clock samples.
    resources
        .addResource(NodeContext.openClient(config))
        .transport()
        .startServer(address, List.of(processes));
    resources.addResource(processes::stopNodes);
    processes.startNodes(processes.listNodes());
    int lastNodePort =
        processes.listNodes().stream()
            .mapToInt(node -> ScenarioNode.getControlEndpoint(processes.getEndpoint(node)).port())
            .max()
            .orElseThrow();
    hosts =
        resources.addResource(
            new ClusterHosts(
                node -> new HostControlClient(node.name(), processes.getControlChannel(node)),
                processes,
                client,
                options.getEvents(),
                lastNodePort + 1,
                port -> port));
    client.refreshSnapshot();
    hosts.addHosts(options.getHosts());
    hosts.awaitOnline();
    client.awaitShards();
  }

  /** Listens on address, waits for the nodes that options counts, and adds the hosts. */
  public static DistributedCluster awaitCluster(
      ClusterConfig config, Endpoint address, ClusterOptions options) {
    if (options.getProcessCount(Role.METADATA) != config.metadataNodes().size()) {
      throw new IllegalArgumentException(
          "cluster.metadata is %d in the scenario, but metadata_nodes has %d entries"
              .formatted(options.getProcessCount(Role.METADATA), config.metadataNodes().size()));
    }
    var resources = new ResourceStack();
    try {
      return new DistributedCluster(config, address, options, resources);
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public ClusterClient getClient() {
    return client;
  }

  @Override
  public ClusterHosts getHosts() {
    return hosts;
  }

  @Override
  public RemoteProcesses getProcesses() {
    return processes;
  }

  @Override
  public List<URI> listGatewayUris() {
    return processes.listNodes(Role.GATEWAY).stream()
        .map(processes::getEndpoint)
        .map(endpoint -> URI.create((endpoint.isLoopback() ? "http://" : "https://") + endpoint))
        .toList();
  }

  @Override
  public void setBandwidth(NodeSpec node, double bandwidthMbit) {
    processes.getNode(node).setBandwidthMbit(bandwidthMbit);
  }

  @Override
  public void close() {
    resources.close();
  }
}
