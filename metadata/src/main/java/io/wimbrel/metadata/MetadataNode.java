package io.wimbrel.metadata;

import io.grpc.BindableService;
import io.wimbrel.metadata.backup.BackupDirectory;
import io.wimbrel.metadata.backup.BackupSchedule;
import io.wimbrel.metadata.cluster.ClusterRpcService;
import io.wimbrel.metadata.cluster.ClusterStateMachine;
import io.wimbrel.metadata.detection.FailureDetector;
import io.wimbrel.metadata.detection.SilenceConfirmer;
import io.wimbrel.metadata.maintenance.Maintenance;
import io.wimbrel.metadata.raft.RaftRuntime;
import io.wimbrel.metadata.repair.ShardRepairService;
import io.wimbrel.metadata.shard.ShardReplicas;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.LayoutCheck;
import io.wimbrel.transfer.Transfers;
import io.wimbrel.transfer.host.NettyHostClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** A metadata process: its Raft replicas and the services on top of them. */
public final class MetadataNode implements Node {
  private static final int CLUSTER_GROUP_INDEX = 0;

  private final NodeContext context;
  private final ResourceStack resources = new ResourceStack();
  private final AlertRegistry alerts = new AlertRegistry();
  private final List<BindableService> services = new ArrayList<>();

  private MetadataNode(NodeContext context) {
    this.context = context;
  }

  public static MetadataNode start(NodeContext context) {
    var node = new MetadataNode(context);
    try {
      node.startServices();
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void startServices() {
    validateConfiguration();
    ClusterView view = resources.addResource(ClusterView.start(context.metadata()));
    var hostClient = NettyHostClient.open(context);
    Transfers transfers = resources.addResource(Transfers.open(context, view, hostClient));
    // The state machines must outlive the Raft runtime, which calls them.
    ResourceStack stateMachines = resources.addResource(new ResourceStack());
    RaftRuntime raft = resources.addResource(new RaftRuntime(context, alerts));
    services.addAll(raft.getServices());

    var detector = resources.addResource(new FailureDetector(context, view, hostClient, alerts));
    if (raft.hostsGroup(CLUSTER_GROUP_INDEX)) {
      Path directory =
          RaftRuntime.getStateDirectory(context.dataDirectory(), ClusterStateMachine.GROUP_NAME);
      var cluster =
          stateMachines.addResource(
              new ClusterStateMachine(directory, context.config().shardCount()));
      var log = raft.startGroup(ClusterStateMachine.GROUP_NAME, CLUSTER_GROUP_INDEX, cluster);
      detector.setLeadership(log::isLeader);
      var backups = new BackupDirectory(Path.of(context.config().backupDirectory()));
      services.add(
          new ClusterRpcService(cluster, log, detector::reportSuspects, backups::requireNoBackups));
      resources.addResource(BackupSchedule.start(context, view, alerts));
    }
    ShardReplicas shards =
        stateMachines.addResource(
            ShardReplicas.start(
                context,
                view,
                shardId -> raft.hostsGroup(shardId + 1),
                (shardId, stateMachine) ->
                    raft.startGroup("shard-" + shardId, shardId + 1, stateMachine)));
    services.addAll(shards.createServices());
    services.add(
        new ShardRepairService(
            context.config(),
            shards.getShards(),
            view,
            alerts,
            transfers.getVerifier(),
            hostClient));
    var maintenance =
        resources.addResource(
            Maintenance.start(context, view, shards.getShards(), hostClient, alerts));
    services.add(maintenance.createService());
    services.add(
        new NodeRpcService(new SilenceConfirmer(view::getSnapshot, hostClient), detector, alerts));
    var server = context.transport().startServer(context.listenAddress(), services);
    resources.<AutoCloseable>addResource(server::shutdownNow);
  }

  private void validateConfiguration() {
    List<Endpoint> nodes = context.config().metadataNodes();
    if (!nodes.contains(context.listenAddress())) {
      throw new IllegalArgumentException(
          "the address must be one of metadata_nodes "
              + nodes
              + ", but was "
              + context.listenAddress());
    }
    Path layoutFile = context.dataDirectory().resolve("layout");
    String layout = LayoutCheck.describeLayout(context.config(), context.credentials());
    try {
      if (!Files.exists(layoutFile)) {
        DurableFiles.createDirectories(context.dataDirectory());
        // The directory holds host keys and subscribers' secret keys.
        Files.setPosixFilePermissions(
            context.dataDirectory(), PosixFilePermissions.fromString("rwx------"));
        DurableFiles.writeFile(layoutFile, layout.getBytes(StandardCharsets.UTF_8));
      }
      String storedLayout = Files.readString(layoutFile);
      if (!storedLayout.equals(layout)) {
        throw new IllegalArgumentException(
            "%s was created with %s, but the configuration has %s"
                .formatted(context.dataDirectory(), storedLayout, layout));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot access " + layoutFile + ": " + e, e);
    }
  }

  @Override
  public void close() {
    resources.close();
  }
}
