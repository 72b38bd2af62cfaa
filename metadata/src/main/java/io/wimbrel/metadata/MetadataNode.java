package io.wimbrel.metadata;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.util.MutableHandlerRegistry;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.backup.BackupJobs;
import io.wimbrel.metadata.backup.BackupRpcService;
import io.wimbrel.metadata.backup.BackupTarget;
import io.wimbrel.metadata.backup.KeyBackup;
import io.wimbrel.metadata.balance.BalancePublisher;
import io.wimbrel.metadata.balance.Rebalancer;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.ClusterRpcService;
import io.wimbrel.metadata.cluster.ClusterStateMachine;
import io.wimbrel.metadata.cluster.FeatureLevelGuard;
import io.wimbrel.metadata.cluster.FeatureLevelSurvey;
import io.wimbrel.metadata.cluster.FeatureLevelUpdater;
import io.wimbrel.metadata.cluster.HistoryRpcService;
import io.wimbrel.metadata.cluster.HostExpiry;
import io.wimbrel.metadata.cluster.PauseExpiry;
import io.wimbrel.metadata.cluster.SubscriberRpcService;
import io.wimbrel.metadata.detection.FailureDetector;
import io.wimbrel.metadata.detection.SilenceConfirmer;
import io.wimbrel.metadata.keys.KeyRotation;
import io.wimbrel.metadata.keys.MasterKeyStore;
import io.wimbrel.metadata.maintenance.Maintenance;
import io.wimbrel.metadata.placement.MembershipFile;
import io.wimbrel.metadata.placement.PlacementBalancer;
import io.wimbrel.metadata.repair.ShardRepairService;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardReplicas;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.LayoutCheck;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.RelayService;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.transfer.host.NettyHostClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A metadata process: its Raft replicas and the services on top of them. */
public final class MetadataNode implements Node {
  /** The handlers of these methods run on the I/O thread. */
  private static final Set<String> NON_BLOCKING_METHODS =
      Set.of(
          NamespaceServiceGrpc.getGetFileMethod().getFullMethodName(),
          NamespaceServiceGrpc.getGetWriteEpochMethod().getFullMethodName(),
          NamespaceServiceGrpc.getPutFilesMethod().getFullMethodName(),
          NamespaceServiceGrpc.getDeleteFilesMethod().getFullMethodName());

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataNode.class);
  private static final Duration PLACEMENT_INTERVAL = Duration.ofMillis(250);
  private static final Duration CONFIGURATION_RETRY_INTERVAL = Duration.ofSeconds(2);

  private final NodeContext context;
  private final ResourceStack resources;
  private final AlertRegistry alerts = new AlertRegistry();
  private final MutableHandlerRegistry services = new MutableHandlerRegistry();
  private final MembershipFile membership;
  private final ClusterView view;

  /** Has its own connections, so that no probe waits behind a listing or an audited piece. */
  private final NettyHostClient probeClient;

  private final RaftRuntime raft;
  private final LocalGroups groups;
  private final ShardReplicas shards;
  private final ShardRepairService repairService;
  private final Maintenance maintenance;
  private final FailureDetector detector;
  private final MasterKeyStore masterKeys;
  private final BackupTarget backupTarget;
  private final KeyBackup keyBackup;
  private final FeatureLevelGuard featureLevelGuard;

  private MetadataNode(NodeContext context, ResourceStack resources) {
    this.context = context;
    this.resources = resources;
    validateLayout(context);
    membership = new MembershipFile(context);
    view =
        resources.addResource(
            ClusterView.start(context.metadata(), ClusterView.Scope.SETTINGS_AND_HOSTS));
    masterKeys = new MasterKeyStore(context, view);
    backupTarget =
        resources.addResource(
            BackupTarget.openTarget(
                context.config().backupDirectory(), context.config(), masterKeys.getRing()));
    keyBackup = new KeyBackup(context, backupTarget);
    probeClient = resources.addResource(NettyHostClient.open(context, view));
    NettyHostClient hostClient = resources.addResource(NettyHostClient.open(context, view));
    raft = new RaftRuntime(context, alerts);
    groups = resources.addResource(new LocalGroups(context, raft, alerts, this::openGroup));
    shards = resources.addResource(new ShardReplicas(context, view));
    featureLevelGuard = new FeatureLevelGuard(this::getCommittedLevel);
    detector = resources.addResource(new FailureDetector(context, view, probeClient, alerts));
    repairService =
        new ShardRepairService(context.config(), view, alerts, hostClient, masterKeys.getRing());
    maintenance =
        resources.addResource(
            Maintenance.start(
                context, view, hostClient, probeClient, masterKeys.getRing(), alerts));
  }

  public static MetadataNode start(NodeContext context) {
    var resources = new ResourceStack();
    try {
      var node = new MetadataNode(context, resources);
      node.startServices();
      return node;
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  private void startServices() {
    groups.openGroups(raft::hostsGroup);
    raft.getServices().forEach(this::addService);
    shards.createServices(maintenance::listShardAlerts).forEach(this::addService);
    addService(featureLevelGuard);
    addService(keyBackup);
    var nodeAccess = new NodeAccessService(context, backupTarget, this::getCommittedLevel);
    addService(nodeAccess);
    resources.addResource(nodeAccess.startCopying());
    addService(masterKeys);
    addService(repairService);
    addService(new RelayService(context.transport(), context.metadata().getPlacementCache()));
    addService(maintenance.createService());
    addService(
        new NodeRpcService(new SilenceConfirmer(view::getSnapshot, probeClient), detector, alerts));
    var server =
        context.transport().startServer(context.listenAddress(), services, NON_BLOCKING_METHODS);
    resources.addResource(
        PeriodicTask.start(
            "local-groups",
            PLACEMENT_INTERVAL,
            () -> {
              groups.updateGroups();
              membership.savePlacement();
            }));
    resources.addResource(
        PeriodicTask.start(
            "configured-nodes",
            CONFIGURATION_RETRY_INTERVAL,
            membership::submitConfigurationChange));
    resources.addResource(masterKeys.startFetching());
    resources.<AutoCloseable>addResource(server::shutdownNow);
    if (!context.metadata().getPlacement().nodes().contains(context.listenAddress())) {
      LOGGER.warn(
          "This node is not a member; run 'wimbrel metadata add {}'", context.listenAddress());
    }
  }

  private int getCommittedLevel() {
    return Math.max(view.getSnapshot().getFeatureLevel(), shards.getHighestFeatureLevel());
  }

  private void openGroup(int groupIndex, LocalGroups.Resources group) {
    String groupName = MetadataGroups.getGroupName(groupIndex);
    Path directory = RaftRuntime.getStateDirectory(context.dataDirectory(), groupName);
    if (groupIndex == MetadataGroups.CLUSTER_GROUP_INDEX) {
      var stateMachine =
          group
              .storage()
              .addResource(
                  new ClusterStateMachine(
                      directory, context.config().shardCount(), keyBackup::addLostChanges));
      startClusterServices(
          new ClusterReplica(stateMachine, raft.startGroup(groupName, groupIndex, stateMachine)),
          group.services());
      return;
    }
    var stateMachine =
        group
            .storage()
            .addResource(
                new ShardStateMachine(
                    MetadataGroups.getShardId(groupIndex),
                    context.config(),
                    directory,
                    context.events()));
    Shard shard =
        shards.addShard(stateMachine, raft.startGroup(groupName, groupIndex, stateMachine));
    group
        .services()
        .addResource(
            repairService.addShard(shard, maintenance.createSourceConfirmer(shard)::checkSources));
    maintenance.addShard(shard);
    group.services().addResource(Rebalancer.start(shard, context.config()));
    group
        .services()
        .<AutoCloseable>addResource(() -> {
          maintenance.removeShard(shard);
          repairService.removeShard(shard);
          shards.removeShard(shard);
        });
  }

  private void startClusterServices(ClusterReplica replica, ResourceStack groupServices) {
    detector.setLeadership(replica::isLeader);
    masterKeys.setReplica(replica);
    var rotationService =
        addService(
            groupServices.addResource(
                KeyRotation.start(context, view, replica, masterKeys.getRing())));
    groupServices.<AutoCloseable>addResource(() -> services.removeService(rotationService));
    var balancer = groupServices.addResource(new PlacementBalancer(context, replica));
    keyBackup.setPositionSource(replica.stateMachine()::getBackupPosition);
    BackupRpcService backups =
        groupServices
            .addResource(BackupJobs.start(context, replica, backupTarget, alerts))
            .createService();
    var backupService = addService(backups);
    groupServices.<AutoCloseable>addResource(() -> services.removeService(backupService));
    groupServices.addResource(HostExpiry.start(context, replica));
    groupServices.addResource(PauseExpiry.start(replica));
    groupServices.addResource(BalancePublisher.start(context, view, replica::isLeader));
    // The channels of a new cluster may still be connecting at its first request.
    var featureLevels =
        new FeatureLevelUpdater(
            replica,
            () ->
                FeatureLevelSurvey.queryNodes(
                    context.transport(),
                    listMembers(replica),
                    CallOptions.DEFAULT.withWaitForReady()),
            System::nanoTime);
    groupServices.addResource(
        PeriodicTask.start(
            "feature-level", FeatureLevelUpdater.CHECK_INTERVAL, featureLevels::updateLevel));

    var service =
        addService(
            new ClusterRpcService(
                replica,
                balancer,
                detector::reportSuspects,
                featureLevels,
                backups::prepareTarget,
                backups::recordRevocation));
    groupServices.<AutoCloseable>addResource(() -> services.removeService(service));
    var subscriberService = addService(new SubscriberRpcService(replica, backups::writeSubscriber));
    groupServices.<AutoCloseable>addResource(() -> services.removeService(subscriberService));
    var historyService = addService(new HistoryRpcService(replica, detector::getUsage));
    groupServices.<AutoCloseable>addResource(() -> services.removeService(historyService));
  }

  private List<Endpoint> listMembers(ClusterReplica replica) {
    context
        .metadata()
        .getPlacementCache()
        .offerPlacement(ReplicaPlacement.fromRecord(replica.getPlacement()));
    return context.metadata().getPlacement().nodes();
  }

  private ServerServiceDefinition addService(BindableService service) {
    ServerServiceDefinition definition = ServerInterceptors.intercept(service, featureLevelGuard);
    services.addService(definition);
    return definition;
  }

  private static void validateLayout(NodeContext context) {
    // Throws unless credentials_directory has the first master key, which the layout then names.
    MasterKeyRing.readRing(context.config()).getKey(MasterKey.FIRST_VERSION);
    Path layoutFile = context.dataDirectory().resolve("layout");
    String layout = LayoutCheck.describeLayout(context.config());
    try {
      if (!DurableFiles.exists(layoutFile)) {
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
