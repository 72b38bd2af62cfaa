package io.wimbrel.metadata.maintenance;

import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.maintenance.audit.Auditor;
import io.wimbrel.metadata.maintenance.audit.WorstChunkChecks;
import io.wimbrel.metadata.maintenance.context.DuplicatePieces;
import io.wimbrel.metadata.maintenance.context.InventorySlots;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.RecheckLimiter;
import io.wimbrel.metadata.maintenance.context.RemoteHostRegistry;
import io.wimbrel.metadata.maintenance.inventory.InventoryPass;
import io.wimbrel.metadata.maintenance.inventory.ShardInventory;
import io.wimbrel.metadata.maintenance.recheck.PieceRechecks;
import io.wimbrel.metadata.maintenance.recheck.SourceConfirmer;
import io.wimbrel.metadata.maintenance.recheck.UnavailableSweep;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.HostPieceEstimates;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.ShardHosts;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.InventoryClient;
import io.wimbrel.transfer.piece.ChunkCodecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjLongConsumer;

/** Runs the maintenance jobs of a metadata node, for whichever of its shards it leads. */
public final class Maintenance implements AutoCloseable {
  private static final Duration STEP_DELAY = Duration.ofSeconds(1);

  private record ShardJobs(
      UnavailableSweep sweep, PieceRechecks rechecks, WorstChunkChecks worstChunks) {}

  private final MaintenanceContext context;
  private final ExecutorService executor;
  private final Auditor auditor;
  private final List<ShardInventory> inventories = new CopyOnWriteArrayList<>();
  private final Map<Integer, ShardJobs> jobsByShardId = new ConcurrentHashMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();

  private Maintenance(MaintenanceContext context, ExecutorService executor) {
    this.context = context;
    this.executor = executor;
    auditor = new Auditor(context, inventories, System.nanoTime());
  }

  /** Starts the jobs. Close the result before the shards and the client. */
  public static Maintenance start(
      NodeContext node,
      ClusterView view,
      InventoryClient client,
      HostClient probeClient,
      MasterKeyRing masterKeys,
      AlertRegistry alerts) {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    var codecs = ChunkCodecs.fromMasterKeys(node.config().toErasureScheme(), masterKeys);
    var context =
        new MaintenanceContext(
            node.config(),
            new RemoteHostRegistry(view, node.metadata()),
            client,
            probeClient,
            new PieceChecker(client, codecs, executor),
            alerts,
            node.events(),
            node.dataDirectory(),
            executor,
            new InventorySlots(System::nanoTime),
            new RecheckLimiter(RecheckLimiter.HOST_BYTES_PER_SECOND),
            new DuplicatePieces());
    var maintenance = new Maintenance(context, executor);
    if (node.config().maintenanceEnabled()) {
      maintenance.startTasks();
    }
    return maintenance;
  }

  /** Includes shard in the jobs, until {@link #removeShard}. */
  public void addShard(Shard shard) {
    var inventory = new ShardInventory(context, shard, auditor::isVerified, System::nanoTime);
    if (context.config().maintenanceEnabled()) {
      shard.addListener(inventory);
      shard.setHostVerifier(inventory::isHostChecked);
      shard.setCorruptionListener(auditor::reportCorruptHost);
    }
    inventories.add(inventory);
    jobsByShardId.put(
        shard.getShardId(),
        new ShardJobs(
            new UnavailableSweep(context, shard, System.nanoTime()),
            new PieceRechecks(context, shard, System.nanoTime()),
            new WorstChunkChecks(context, shard, auditor::addSamples, System::nanoTime)));
  }

  public SourceConfirmer createSourceConfirmer(Shard shard) {
    return new SourceConfirmer(context, shard);
  }

  public void removeShard(Shard shard) {
    inventories.removeIf(inventory -> inventory.getShard().equals(shard));
    jobsByShardId.remove(shard.getShardId());
  }

  /** Returns this node's alerts, and those that a shard's hosts raise before the next step. */
  public List<Alert> listShardAlerts(Shard shard) {
    List<Alert> alerts = new ArrayList<>(context.alerts().listAlerts());
    if (context.config().maintenanceEnabled()) {
      auditor.findUnverifiedAlert(getInventory(shard.getShardId())).ifPresent(alerts::add);
    }
    return alerts;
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

      @Override
      public void listUnverifiedHosts(ShardRequest request, StreamObserver<ShardHosts> response) {
        Rpcs.respond(
            response,
            () -> {
              ShardInventory inventory = getInventory(request.getShardId());
              InventoryPass.checkLeadership(inventory.getShard());
              var hosts = ShardHosts.newBuilder().setShardId(request.getShardId());
              if (context.config().maintenanceEnabled()) {
                hosts.addAllHostIds(inventory.listUnverifiedHostIds());
              }
              return CompletableFuture.completedFuture(hosts.build());
            });
      }

      @Override
      public void estimateHostPieces(
          ShardRequest request, StreamObserver<HostPieceEstimates> response) {
        Rpcs.respond(
            response,
            () -> {
              Shard shard = getInventory(request.getShardId()).getShard();
              InventoryPass.checkLeadership(shard);
              return CompletableFuture.completedFuture(
                  HostPieceEstimates.newBuilder()
                      .putAllCountsByHostId(auditor.getPieceEstimates(shard))
                      .build());
            });
      }

      @Override
      public void listClearedHosts(ShardRequest request, StreamObserver<ShardHosts> response) {
        Rpcs.respond(
            response,
            () -> {
              InventoryPass.checkLeadership(getInventory(request.getShardId()).getShard());
              return CompletableFuture.completedFuture(
                  ShardHosts.newBuilder()
                      .setShardId(request.getShardId())
                      .addAllHostIds(auditor.getClearedHostIds())
                      .build());
            });
      }
    };
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
    executor.shutdownNow();
  }

  private void startTasks() {
    tasks.add(
        PeriodicTask.start(
            "inventory-slots", STEP_DELAY.dividedBy(4), context.inventorySlots()::revokeSlots));
    tasks.add(
        PeriodicTask.start(
            "space-reclamation",
            STEP_DELAY,
            () -> inventories.forEach(ShardInventory::reclaimSpace)));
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
    startShardJob("piece-rechecks", (jobs, nowNanos) -> jobs.rechecks.runStep(nowNanos));
    startShardJob("unavailable-chunks", (jobs, nowNanos) -> jobs.sweep.runStep(nowNanos));
    startShardJob("worst-chunks", (jobs, _) -> jobs.worstChunks.runStep());
  }

  private void startShardJob(String name, ObjLongConsumer<ShardJobs> step) {
    tasks.add(
        PeriodicTask.start(
            name,
            STEP_DELAY,
            () -> jobsByShardId.values().forEach(jobs -> step.accept(jobs, System.nanoTime()))));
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
