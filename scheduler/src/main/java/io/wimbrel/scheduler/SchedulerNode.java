package io.wimbrel.scheduler;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Gauge;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.repair.StateMachineLoop;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.ChunkStates;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Scheduler} on its own thread, with the system clock and gRPC. */
public final class SchedulerNode implements Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerNode.class);
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  private final ResourceStack resources = new ResourceStack();
  private final StateMachineLoop loop = new StateMachineLoop();
  private final NodeContext context;
  private final ClusterView view;
  private Scheduler scheduler;
  private volatile SchedulerStatus sampledStatus = SchedulerStatus.getDefaultInstance();

  private SchedulerNode(NodeContext context) {
    this.context = context;
    view = resources.addResource(ClusterView.start(context.metadata(), ClusterView.Scope.SETTINGS));
    scheduler = createScheduler();
  }

  /** Starts a standby, which leads once it acquires the lease. Does not wait for metadata. */
  public static SchedulerNode start(NodeContext context) {
    var node = new SchedulerNode(context);
    try {
      node.startServices();
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void startServices() {
    var server = context.transport().startServer(context.listenAddress(), List.of(new Service()));
    resources.addResource(server::shutdownNow);
    resources.addResource(this::releaseLease);
    resources.addResource(loop);
    view.addListener(_ -> loop.submitInput(this::updateCluster));
    loop.startLoop("scheduler", () -> scheduler.runStep(), () -> scheduler = createScheduler());
    resources.addResource(
        PeriodicTask.start("scheduler-status", STATUS_INTERVAL, this::sampleStatus));
    registerGauge("leader", status -> Long.signum(status.getTerm()));
    registerGauge("queued.chunks", SchedulerStatus::getQueuedChunks);
    registerGauge("started.chunks", SchedulerStatus::getStartedChunks);
    registerGauge("blocked.chunks", status -> (double) status.getBlockedChunks());
    registerGauge("workers", SchedulerStatus::getWorkersCount);
    registerGauge("alerts", SchedulerStatus::getAlertsCount);
  }

  private Scheduler createScheduler() {
    var environment =
        new SchedulerEnvironment(
            context.config(), System::nanoTime, new MetadataRpcs(), context.events());
    return new Scheduler(
        environment, new SecureRandom().nextLong() | 1, context.listenAddress().toString());
  }

  private void updateCluster() {
    ClusterSnapshot snapshot = view.getSnapshot();
    scheduler.updateCluster(snapshot.getHostEventSequence(), snapshot.getSettings());
    scheduler.updateShardCount(snapshot.getShardCount(context.config()));
  }

  private void registerGauge(String name, ToDoubleFunction<SchedulerStatus> value) {
    Gauge.builder("wimbrel.scheduler." + name, () -> value.applyAsDouble(sampledStatus))
        .register(context.metrics());
  }

  private void sampleStatus() {
    SchedulerStatus previous = sampledStatus;
    SchedulerStatus status = Rpcs.await(loop.submitQuery(() -> scheduler.getStatus()));
    sampledStatus = status;
    if (status.getTerm() != previous.getTerm()) {
      LOGGER.info(
          "Scheduler term changed from {} to {} (0 is standby)",
          previous.getTerm(),
          status.getTerm());
    }
    Set<String> previousNames =
        previous.getAlertsList().stream().map(Alert::getName).collect(Collectors.toSet());
    for (Alert alert : status.getAlertsList()) {
      if (!previousNames.contains(alert.getName())) {
        LOGGER.warn("Alert {} raised: {}", alert.getName(), alert.getMessage());
      }
    }
  }

  private void releaseLease() {
    if (!scheduler.isLeader()) {
      return;
    }
    try {
      Rpcs.await(callLeaseService(scheduler.resignLeadership()));
    } catch (StatusRuntimeException e) {
      LOGGER.info("Cannot release the lease, so it will expire: {}", e.getMessage());
    }
  }

  private CompletableFuture<LeaseResponse> callLeaseService(LeaseRequest request) {
    return context
        .metadata()
        .callCluster(ClusterServiceGrpc.getAcquireLeaseMethod(), request, SchedulerRpcs.TIMEOUT);
  }

  @Override
  public void close() {
    resources.close();
  }

  private final class MetadataRpcs implements SchedulerRpcs {
    private volatile long grantedTerm;
    private volatile long grantedNanos;

    @Override
    public void acquireLease(LeaseRequest request, ResultCallback<LeaseResponse> callback) {
      loop.forwardResult(
          callLeaseService(request).thenCompose(this::awaitCurrentView),
          response -> {
            updateCluster();
            callback.handleResult(response);
          });
    }

    /** Dispatch must not start or resume with settings or host events from before an outage. */
    private CompletableFuture<LeaseResponse> awaitCurrentView(LeaseResponse response) {
      long nowNanos = System.nanoTime();
      if (!response.getGranted()
          || (response.getLease().getTerm() == grantedTerm
              && nowNanos - grantedNanos < TIMEOUT.toNanos())) {
        grantedNanos = nowNanos;
        return CompletableFuture.completedFuture(response);
      }
      return view.refreshSnapshot()
          .thenApply(_ -> {
            grantedTerm = response.getLease().getTerm();
            grantedNanos = nowNanos;
            return response;
          });
    }

    @Override
    public void pollShard(PollShardRequest request, ResultCallback<PollShardResponse> callback) {
      loop.forwardResult(
          context
              .metadata()
              .callShard(
                  request.getShardId(),
                  ShardRepairServiceGrpc.getPollShardMethod(),
                  request,
                  TIMEOUT),
          callback);
    }
  }

  private final class Service extends SchedulerServiceGrpc.SchedulerServiceImplBase {
    @Override
    public void pollGrants(PollGrantsRequest request, StreamObserver<PollGrantsResponse> observer) {
      var response = new CompletableFuture<PollGrantsResponse>();
      Rpcs.respond(observer, () -> response);
      loop.submitInput(() -> scheduler.pollGrants(request, response::complete));
    }

    @Override
    public void getSchedulerStatus(Empty request, StreamObserver<SchedulerStatus> observer) {
      Rpcs.respond(observer, () -> loop.submitQuery(() -> scheduler.getStatus()));
    }

    @Override
    public void getChunkStates(ChunkIndexes request, StreamObserver<ChunkStates> observer) {
      Rpcs.respond(
          observer,
          () ->
              loop.submitQuery(() -> scheduler.getChunkStates(request))
                  .thenCompose(states -> addBlockedStates(request, states)));
    }

    private CompletableFuture<ChunkStates> addBlockedStates(
        ChunkIndexes request, ChunkStates states) {
      return context
          .metadata()
          .callShard(
              request.getShardId(), ShardRepairServiceGrpc.getGetBlockedChunksMethod(), request)
          .thenApply(blocked -> {
            Set<Integer> blockedIndexes = Set.copyOf(blocked.getChunkIndexesList());
            ChunkStates.Builder merged = states.toBuilder();
            for (int i = 0; i < request.getChunkIndexesCount(); i++) {
              if (blockedIndexes.contains(request.getChunkIndexes(i))) {
                merged.setStates(i, ChunkState.CHUNK_STATE_BLOCKED);
              }
            }
            return merged.build();
          });
    }
  }
}
