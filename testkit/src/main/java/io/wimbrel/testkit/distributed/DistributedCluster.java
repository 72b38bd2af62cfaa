package io.wimbrel.testkit.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterHosts;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ControlledCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.PartitionedPeers;
import io.wimbrel.testkit.hosts.HostControlClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A new cluster of {@link ScenarioNode} processes, as its runner sees it. */
public final class DistributedCluster implements ControlledCluster, AutoCloseable {
  private final ResourceStack resources;
  private final ClusterClient client;
  private final RemoteProcesses processes;
  private final ClusterHosts hosts;

  private DistributedCluster(
      ClusterConfig config,
      Endpoint address,
      ClusterOptions options,
      Path eventDirectory,
      ResourceStack resources) {
    this.resources = resources;
    client = resources.addResource(new ClusterClient(config));
    processes = new RemoteProcesses(client.getContext().transport(), options, eventDirectory);
    // A separate event loop keeps the runner's other calls from delaying clock samples.
    resources
        .addResource(NodeContext.openClient(config))
        .transport()
        .startAdminServer(address, List.of(processes));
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
                node ->
                    new HostControlClient(
                        node.name(),
                        processes.getControlChannel(node),
                        () -> processes.isRunning(node) && !processes.isSilent(node)),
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

  /**
   * Listens on address, waits for the nodes that options counts, and adds the hosts. When the nodes
   * stop, they deliver their logs to eventDirectory.
   */
  public static DistributedCluster awaitCluster(
      ClusterConfig config, Endpoint address, ClusterOptions options, Path eventDirectory) {
    if (options.getProcessCount(Role.METADATA) != config.metadataNodes().size()) {
      throw new IllegalArgumentException(
          "cluster.metadata is %d in the scenario, but metadata_nodes has %d entries"
              .formatted(options.getProcessCount(Role.METADATA), config.metadataNodes().size()));
    }
    var resources = new ResourceStack();
    try {
      return new DistributedCluster(config, address, options, eventDirectory, resources);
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
    processes.changeConditions(
        List.of(node), (_, conditions) -> conditions.setBandwidthMbit(bandwidthMbit));
  }

  @Override
  public void adjustPartitions(Map<NodeSpec, PartitionedPeers> peersByNode, int delta) {
    processes.changeConditions(
        peersByNode.keySet(),
        (node, conditions) -> {
          PartitionedPeers peers = requireNonNull(peersByNode.get(node));
          List<String> roles =
              adjustPeers(
                  conditions.getPartitionedRolesList(),
                  peers.roles().stream().map(Role::name).toList(),
                  delta);
          List<Integer> ports =
              adjustPeers(conditions.getPartitionedHostPortsList(), peers.hostPorts(), delta);
          conditions.clearPartitionedRoles().addAllPartitionedRoles(roles);
          conditions.clearPartitionedHostPorts().addAllPartitionedHostPorts(ports);
        });
  }

  private static <T> List<T> adjustPeers(List<T> currentPeers, List<T> peers, int delta) {
    var counts = HashMultiset.create(currentPeers);
    peers.forEach(peer -> counts.setCount(peer, counts.count(peer) + delta));
    return List.copyOf(counts);
  }

  @Override
  public void close() {
    resources.close();
  }
}
