package io.wimbrel.metadata.maintenance;

import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.transfer.host.InventoryClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs the maintenance jobs of a metadata node, for whichever of its shards it leads. */
public final class Maintenance implements AutoCloseable {
  private static final Duration STEP_DELAY = Duration.ofSeconds(1);
  private static final Duration HOST_CHECK_DELAY = Duration.ofMillis(100);

  private final MaintenanceContext context;
  private final List<ShardInventory> inventories = new CopyOnWriteArrayList<>();
  private final Map<Integer, HostChecks> checks = new ConcurrentHashMap<>();
  private final Map<Integer, PieceRechecks> rechecks = new ConcurrentHashMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();

  /** Hosts that failed an audit or are quarantined, as of suspectsVersion; for the check thread. */
  private List<HostRecord> suspects = List.of();

  private long suspectsVersion = -1;

  private Maintenance(MaintenanceContext context) {
    this.context = context;
  }

  /** Starts the jobs. Close the result before the shards and the client. */
  public static Maintenance start(
      NodeContext node, ClusterView view, InventoryClient client, AlertRegistry alerts) {

    var codecs =
        new ChunkCodecFactory(node.config().toErasureScheme(), node.credentials().getMasterKey());
    var context =
        new MaintenanceContext(
            node.config(),
            new RemoteHostRegistry(view, node.metadata()),
            client,
            new PieceChecker(client, codecs),
            alerts,
            node.events(),
            node.dataDirectory());
    var maintenance = new Maintenance(context);
    if (node.config().maintenanceEnabled()) {
      maintenance.startTasks();
    }
    return maintenance;
  }

  /** Includes shard in the jobs, until {@link #removeShard}. */
  public void addShard(Shard shard) {
    var inventory = new ShardInventory(context, shard, System::nanoTime);
    if (context.config().maintenanceEnabled()) {
      shard.addListener(inventory);
    }
    inventories.add(inventory);
    checks.put(shard.getShardId(), new HostChecks(context, inventory));
    rechecks.put(shard.getShardId(), new PieceRechecks(context, shard, System.nanoTime()));
  }

  public void removeShard(Shard shard) {
    inventories.removeIf(inventory -> inventory.getShard().equals(shard));
    checks.remove(shard.getShardId());
    rechecks.remove(shard.getShardId());
  }

  public BindableService createService() {
    return new MaintenanceServiceGrpc.MaintenanceServiceImplBase() {
      @Override
      public void runInventoryPass(
          InventoryPassRequest request, StreamObserver<InventoryReport> response) {
        Rpcs.respond(
            response,
            () ->
                CompletableFuture.completedFuture(
                    getInventory(request.getShardId()).runRequestedPass(request)));
      }
    };
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private void startTasks() {

    var auditor = new Auditor(context, inventories, System.nanoTime());

    tasks.add(
        PeriodicTask.start(
            "reconciliation",
            STEP_DELAY,
            () -> inventories.forEach(ShardInventory::reconcileDueHosts)));
    tasks.add(
        PeriodicTask.start(
            "garbage-collection",
            STEP_DELAY,
            () -> inventories.forEach(ShardInventory::collectIfDue)));
    tasks.add(PeriodicTask.start("audits", STEP_DELAY, () -> auditor.runAudits(System.nanoTime())));
    tasks.add(
        PeriodicTask.start(
            "piece-rechecks",
            STEP_DELAY,
            () -> rechecks.values().forEach(recheck -> recheck.runStep(System.nanoTime()))));
    tasks.add(
        PeriodicTask.start(
            "host-checks",
            HOST_CHECK_DELAY,
            () -> checks.values().forEach(check -> check.runStep(updateSuspects()))));
  }

  private List<HostRecord> updateSuspects() {
    ClusterSnapshot snapshot = context.cluster().getSnapshot();
    if (snapshot.getVersion() != suspectsVersion) {
      suspectsVersion = snapshot.getVersion();
      suspects = snapshot.getHosts().stream().filter(HostChecks::isSuspect).toList();
      List<Integer> hostIds =
          suspects.stream()
              .map(HostRecord::getStatus)
              .filter(HostStatus::getQuarantined)
              .map(HostStatus::getHostId)
              .toList();
      if (hostIds.isEmpty()) {
        context.alerts().clearAlert("hosts_quarantined", "cluster");
      } else {
        context
            .alerts()
            .raiseAlert(
                "hosts_quarantined",
                "cluster",
                hostIds.size()
                    + " hosts are quarantined after failed audits, including "
                    + hostIds.stream().limit(20).toList());
      }
    }
    return suspects;
  }

  private ShardInventory getInventory(int shardId) {
    return inventories.stream()
        .filter(inventory -> inventory.getShard().getShardId() == shardId)
        .findFirst()
        .orElseThrow(() ->
            Status.UNAVAILABLE
                .withDescription("this node has no replica of shard " + shardId)
                .asRuntimeException());
  }
}
