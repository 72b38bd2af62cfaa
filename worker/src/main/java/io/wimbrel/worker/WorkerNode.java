package io.wimbrel.worker;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import io.grpc.MethodDescriptor;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.repair.StateMachineLoop;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Transfers;
import io.wimbrel.transfer.piece.TransferLoad;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs a {@link Worker} on its own thread, with the system clock and gRPC. */
public final class WorkerNode implements Node {
  /** A repair within this time makes the transfer warm-up harmful; see journal/start-up.md. */
  private static final int FIRST_REPAIR_TIMEOUT_S = 2;

  private static final double BUSY_CPU_LOAD = 0.85;

  /** Each reading covers the time since the previous one in this process. */
  private static final Supplier<Double> CPU_LOAD =
      Suppliers.memoizeWithExpiration(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad,
          Duration.ofSeconds(1));

  private final CompletableFuture<Boolean> startsIdle = new CompletableFuture<>();
  private final StateMachineLoop loop = new StateMachineLoop();
  private final ResourceStack resources;
  private final NodeContext context;
  private final ClusterView view;
  private final ChunkRepairer repairer;
  private Worker worker;

  private WorkerNode(
      NodeContext context, ClusterView view, ChunkRepairer repairer, ResourceStack resources) {
    this.context = context;
    this.view = view;
    this.repairer = repairer;
    this.resources = resources;
    worker = createWorker();
  }

  /** Starts a worker once the cluster group has answered. */
  public static WorkerNode start(NodeContext context) {
    var resources = new ResourceStack();
    try {
      ClusterView view =
          resources.addResource(
              ClusterView.start(context.metadata(), ClusterView.Scope.SETTINGS_AND_HOSTS));
      view.awaitSnapshot();
      // The whole memory budget consists of piece buffers.
      PieceBuffers.setMaxPoolBytes((long) context.config().workerMemoryMib() << 20);
      Transfers transfers = resources.addResource(Transfers.open(context, view));
      var node = new WorkerNode(context, view, transfers.getRepairer(), resources);
      transfers.startWarmup(
          node.startsIdle.completeOnTimeout(true, FIRST_REPAIR_TIMEOUT_S, TimeUnit.SECONDS));
      return node.startLoop();
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Starts a worker that moves pieces with repairer. Several workers may share the arguments. */
  public static WorkerNode start(NodeContext context, ClusterView view, ChunkRepairer repairer) {
    return new WorkerNode(context, view, repairer, new ResourceStack()).startLoop();
  }

  private WorkerNode startLoop() {
    resources.addResource(loop).startLoop("worker", this::runStep, () -> worker = createWorker());
    return this;
  }

  private long runStep() {
    ClusterSnapshot snapshot = view.getSnapshot();
    worker.updateLease(snapshot.getLease());
    int liveCount = snapshot.getLiveHostCount();
    worker.updateHostCounts(liveCount, snapshot.getHosts().size() - liveCount);
    return worker.runStep();
  }

  private Worker createWorker() {
    var environment =
        new WorkerEnvironment(
            context.config(), System::nanoTime, new Operations(), context.events());
    return new Worker(environment, new SecureRandom().nextLong(), context.name());
  }

  @Override
  public void close() {
    resources.close();
  }

  private final class Operations implements WorkerOperations {

    @Override
    public void pollGrants(
        String schedulerAddress,
        PollGrantsRequest request,
        ResultCallback<PollGrantsResponse> callback) {
      var channel =
          context.transport().getChannel(Endpoint.parse(schedulerAddress), Role.SCHEDULER);
      loop.forwardResult(
          Rpcs.callUnary(
              channel, SchedulerServiceGrpc.getPollGrantsMethod(), request, POLL_TIMEOUT),
          callback);
    }

    @Override
    public void beginRepairs(
        BeginRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
      callShard(
          request.getShardId(),
          ShardRepairServiceGrpc.getBeginRepairsMethod(),
          request,
          BEGIN_TIMEOUT,
          callback);
    }

    @Override
    public void renewLeases(
        RenewLeasesRequest request, ResultCallback<RenewLeasesResponse> callback) {
      callShard(
          request.getShardId(),
          ShardRepairServiceGrpc.getRenewLeasesMethod(),
          request,
          BEGIN_TIMEOUT,
          callback);
    }

    @Override
    public void commitRepairs(
        CommitRepairsRequest request, ResultCallback<CommitRepairsResponse> callback) {
      callShard(
          request.getShardId(),
          ShardRepairServiceGrpc.getCommitRepairsMethod(),
          request,
          COMMIT_TIMEOUT,
          callback);
    }

    @Override
    public void renewEpochLease(EpochLease lease) {
      callShard(
          lease.getShardId(),
          NamespaceServiceGrpc.getRenewEpochLeaseMethod(),
          lease,
          BEGIN_TIMEOUT,
          _ -> {});
    }

    private <Q, R> void callShard(
        int shardId,
        MethodDescriptor<Q, R> method,
        Q request,
        Duration timeout,
        ResultCallback<R> callback) {
      loop.forwardResult(context.metadata().callShard(shardId, method, request, timeout), callback);
    }

    @Override
    public Future<?> transferPieces(
        RepairRequest request,
        Consumer<RepairCommit> stageListener,
        ResultCallback<RepairResult> callback) {
      startsIdle.complete(false);
      CompletableFuture<RepairResult> transfer =
          repairer.repairChunk(
              request, commit -> loop.submitInput(() -> stageListener.accept(commit)));
      loop.forwardResult(transfer, callback);
      return transfer;
    }

    @Override
    public TransferLoad sampleTransferLoad() {
      return repairer.sampleLoad();
    }

    @Override
    public boolean isCpuBusy() {
      return Objects.requireNonNull(CPU_LOAD.get()) >= BUSY_CPU_LOAD;
    }

    @Override
    public long estimateDownloadNanos() {
      return repairer.estimateDownloadNanos();
    }

    @Override
    public long estimateMemoryBytes(RepairRequest request) {
      return repairer.estimateRepairMemoryBytes(request);
    }

    @Override
    public long estimateMaxMemoryBytes() {
      return repairer.estimateMaxRepairMemoryBytes();
    }
  }
}
