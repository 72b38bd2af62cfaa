package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.BearerToken;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.hosts.HostControlClient;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A cluster on this machine's loopback interface, with one JVM per node.
 *
 * {@snippet :
 * var options = new ClusterOptions().withHostCount(60).withConfig("piece_bytes", 1024);
 * try (var cluster = LocalCluster.startTemporary(directory, options)) {
 *   cluster.getDefaultBucket().putObject("a/b", content);
 *   cluster.getHosts().injectFault(List.of(1, 2), HostFault.Action.OFFLINE);
 * }
 * }
 */
public final class LocalCluster implements ControlledCluster, AutoCloseable {
  public static final String DEFAULT_BUCKET = "backup";

  private final ClusterLayout layout;
  private final Topology topology;
  private final ResourceStack resources;
  private final ClusterProcesses processes;
  private final ClusterClient client;
  private final ClusterHosts hosts;
  private final HttpClient httpClient;
  private final Map<NodeSpec, NetworkTable> networkTables = new ConcurrentHashMap<>();

  private LocalCluster(
      ClusterLayout layout,
      ClusterProcesses processes,
      PortRange ports,
      EventSink events,
      ResourceStack resources) {
    this.layout = layout;
    this.processes = processes;
    this.resources = resources;
    topology = Topology.readTopology(layout);
    client =
        resources.addResource(new ClusterClient(ConfigFiles.readConfig(layout.getConfigFile())));
    hosts =
        resources.addResource(
            new ClusterHosts(
                node -> new HostControlClient(layout.getControlDirectory(node.name())),
                processes,
                client,
                events,
                topology.firstHostPort(),
                ports::reserveNextPort));
    httpClient = BucketClient.createHttpClient(client.getContext().credentials());
    resources.addResource(httpClient::shutdownNow);
  }

  /**
   * Creates a cluster and waits until it is ready. Closing it, or any exit of this JVM, kills its
   * processes and deletes everything but its logs and recorded events.
   */
  public static LocalCluster startTemporary(Path directory, ClusterOptions options) {
    return startCluster(new ClusterLayout(directory), options, false);
  }

  /**
   * Creates a cluster, or starts the missing processes of the one in directory, and waits until it
   * is ready. Options apply to a new cluster only. The processes outlive this JVM.
   */
  public static LocalCluster startDetached(Path directory, ClusterOptions options) {
    return startCluster(new ClusterLayout(directory), options, true);
  }

  /** Connects to the running cluster in directory. Closing the result leaves it running. */
  public static LocalCluster attachCluster(Path directory) {
    var layout = new ClusterLayout(directory);
    var processes = new ClusterProcesses(layout, true);
    if (processes.listProcesses(processes.listNodes()).isEmpty()) {
      throw new IllegalStateException(
          "the cluster in " + directory + " is not running; start it with 'wimbrel cluster start'");
    }
    var resources = new ResourceStack();
    PortRange ports = resources.addResource(PortRange.createEmpty());
    var cluster = new LocalCluster(layout, processes, ports, EventSink.DISABLED, resources);
    try {
      Rpcs.await(cluster.client.getView().refreshSnapshot());
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Stops the cluster in directory, clients of a role before that role, and keeps its data. */
  public static void stopCluster(Path directory) {
    var processes = new ClusterProcesses(new ClusterLayout(directory), true);
    processes.stopNodes(processes.listNodes().stream().filter(node -> !node.storesData()).toList());
    processes.stopNodes(processes.listNodes());
  }

  private static LocalCluster startCluster(
      ClusterLayout layout, ClusterOptions options, boolean detached) {
    var resources = new ResourceStack();
    try {
      boolean creating = !detached || !Files.exists(layout.getTopologyFile());
      PortRange ports =
          resources.addResource(creating ? options.reservePorts() : PortRange.createEmpty());
      if (creating) {
        ClusterFiles.createCluster(layout, options, ports.getBasePort());
      }
      var processes = new ClusterProcesses(layout, detached);
      if (!detached) {
        registerCleanup(layout, processes, resources);
      }
      RevocationSet revocations =
          Credentials.loadCredentials(
                  Path.of(ConfigFiles.readConfig(layout.getConfigFile()).credentialsDirectory()))
              .getRevocations();
      List<NodeSpec> nodes =
          processes.listNodes().stream()
              .filter(node -> !revocations.isRevoked(node.name()))
              .toList();
      List<NodeSpec> missingNodes =
          nodes.stream().filter(node -> !processes.isRunning(node)).toList();
      if (!creating) {
        processes.checkPortsFree(missingNodes);
      }
      try {
        // The other roles would only poll for a metadata leader, and slow its start on few cores.
        processes.startNodes(missingNodes.stream().filter(NodeSpec::storesData).toList());
        processes.launchNodes(missingNodes);
        var cluster = new LocalCluster(layout, processes, ports, options.getEvents(), resources);
        cluster.hosts.setKernelLinks(options.getKernelLinks());
        cluster.completeStart(nodes, options.getHosts());
        return cluster;
      } catch (RuntimeException e) {
        processes.killNodes(missingNodes);
        throw e;
      }
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  private static void registerCleanup(
      ClusterLayout layout, ClusterProcesses processes, ResourceStack resources) {
    Process cleanupProcess = CleanupProcess.startProcess(layout);
    Runnable cleanup =
        () -> {
          processes.destroyCluster();
          // onExit waits by process id, which may have been reused since an earlier cleanup.
          if (cleanupProcess.destroyForcibly().isAlive()) {
            cleanupProcess.onExit().join();
          }
        };
    // The cleanup is idempotent, so the hook stays registered after close.
    Runtime.getRuntime().addShutdownHook(new Thread(cleanup, "cluster-cleanup"));
    resources.addResource(cleanup::run);
  }

  private void completeStart(List<NodeSpec> nodes, List<HostSpec> initialHosts) {
    ClusterSnapshot snapshot = client.refreshSnapshot();
    hosts.registerNewHosts();
    // The environment file is written last, so its absence means an unfinished creation.
    if (!Files.exists(layout.getEnvironmentFile())) {
      hosts.addHosts(initialHosts.stream().skip(hosts.listHosts().size()).toList());
      hosts.awaitOnline();
    }
    Subscriber subscriber = snapshot.findSubscriber(DEFAULT_BUCKET);
    if (subscriber == null) {
      subscriber = client.createSubscriber(DEFAULT_BUCKET);
    }
    processes.awaitNodes(nodes);
    hosts.awaitReturningHosts();
    client.awaitShards();
    ClusterFiles.writeEnvironment(layout, listGatewayUris(), subscriber);
  }

  @Override
  public void adjustPartitions(Map<NodeSpec, PartitionedPeers> peersByNode, int delta) {
    peersByNode.forEach((node, peers) -> getNetworkTable(node).adjustCounts(peers, delta));
  }

  /**
   * Silently drops all traffic that enters or leaves the sites of nodes, until the returned action
   * runs. nodes must include every process of those sites.
   */
  public Runnable partitionSites(List<NodeSpec> nodes) {
    adjustSitePartitions(nodes, 1);
    Runnable reconnection = partitionNodes(nodes, Set.of(Role.HOST, Role.ADMIN));
    return () -> {
      reconnection.run();
      adjustSitePartitions(nodes, -1);
    };
  }

  private void adjustSitePartitions(List<NodeSpec> nodes, int delta) {
    nodes.stream()
        .map(node -> getNetworkTable(node).getSiteIndex())
        .distinct()
        .forEach(siteIndex ->
            topology
                .nodes()
                .forEach(node -> getNetworkTable(node).adjustSiteCount(siteIndex, delta)));
  }

  @Override
  public void setBandwidth(NodeSpec node, double bandwidthMbit) {
    getNetworkTable(node).setBandwidthMbit(bandwidthMbit);
  }

  private NetworkTable getNetworkTable(NodeSpec node) {
    return networkTables.computeIfAbsent(
        node, _ -> new NetworkTable(layout.getPartitionFile(node.name())));
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  @Override
  public ClusterProcesses getProcesses() {
    return processes;
  }

  @Override
  public ClusterHosts getHosts() {
    return hosts;
  }

  @Override
  public ClusterClient getClient() {
    return client;
  }

  @Override
  public List<URI> listGatewayUris() {
    return processes.listNodes(Role.GATEWAY).stream()
        .map(node -> URI.create("http://" + node.toEndpoint()))
        .toList();
  }

  /** Returns the address of the admin API and dashboard, which the first gateway serves. */
  public URI getAdminUri() {
    return URI.create("http://" + new Endpoint(NodeSpec.LOOPBACK, topology.adminPort()));
  }

  /**
   * Names the token's file, because a token in a URL would stay in logs and the browser history.
   */
  public String describeDashboard() {
    return "%s (sign in with the token in %s)"
        .formatted(
            getAdminUri(),
            Path.of(client.getConfig().credentialsDirectory(), BearerToken.ADMIN.getFileName()));
  }

  public String readAdminToken() {
    try {
      return BearerToken.ADMIN.readToken(Path.of(client.getConfig().credentialsDirectory()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns lines that tell a user how to reach the cluster. They contain no secret. */
  public String describeAccess() {
    return """
    S3 endpoint:  %s (bucket %s)
    Dashboard:    %s
    Environment:  source %s\
    """
        .formatted(
            listGatewayUris().getFirst(),
            DEFAULT_BUCKET,
            describeDashboard(),
            layout.getEnvironmentFile());
  }

  /** Returns a client of the first gateway. */
  public BucketClient getBucket(Subscriber subscriber) {
    return new BucketClient(httpClient, listGatewayUris().getFirst(), subscriber);
  }

  public BucketClient getDefaultBucket() {
    return getBucket(requireNonNull(client.getView().getSnapshot().findSubscriber(DEFAULT_BUCKET)));
  }

  @Override
  public void close() {
    resources.close();
  }
}
