package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.health.HostState;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Defects of the control plane. Each method returns the context with which the node starts. */
final class SchedulingDefects {
  private static final int NO_HEALTH = 255;
  private static final long SCAN_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  private SchedulingDefects() {}

  /** Gives every chunk the same priority, so the upload heap is ordered by arrival alone. */
  static NodeContext useFifoOrder(NodeContext context) {
    int health = context.config().repairThreshold();
    return openReadGate()
        // The health in a worker's result would make the scheduler evict queued chunks.
        .rewriteRequests(
            SchedulerServiceGrpc.getPollGrantsMethod(),
            request -> {
              var rewritten = request.toBuilder();
              rewritten.getResultsBuilderList().forEach(result -> result.setHealth(health));
              return rewritten.build();
            })
        .rewriteResponses(
            ShardRepairServiceGrpc.getPollShardMethod(),
            (_, response) -> {
              PollShardResponse.Builder rewritten = response.toBuilder().clearChanged();
              rewritten
                  .getRefillBuilder()
                  .clearHealths()
                  .addAllHealths(
                      Collections.nCopies(response.getRefill().getHealthsCount(), health));
              if (response.getReport().getSchedulableMinimum() != NO_HEALTH) {
                rewritten.getReportBuilder().setSchedulableMinimum(health);
              }
              return rewritten.build();
            })
        .openContext(context);
  }

  /** Withholds host outages from cached health until SCAN_INTERVAL_NANOS has passed. */
  static NodeContext refreshHealthPeriodically(NodeContext context) {
    record PendingScan(long startNanos, Map<Integer, HostState> states) {}
    Map<Object, PendingScan> scans = new ConcurrentHashMap<>();
    BytecodePatches.filterArgument(
        "io.wimbrel.health.ShardHealth",
        "updateHosts",
        (health, argument) -> {
          PendingScan scan =
              scans.computeIfAbsent(
                  health, _ -> new PendingScan(System.nanoTime(), new HashMap<>()));
          List<HostState> states =
              ((Collection<?>) argument).stream().map(HostState.class::cast).toList();
          states.forEach(state -> scan.states().put(state.hostId(), state));
          if (System.nanoTime() - scan.startNanos() < SCAN_INTERVAL_NANOS) {
            return states.stream().filter(HostState::online).toList();
          }
          scans.remove(health);
          return scan.states().values();
        });
    return context;
  }

  static NodeContext removeQueueBound(NodeContext context) {
    BytecodePatches.replaceConstant(
        "io.wimbrel.scheduler.UploadHeap", "getFreeCapacity", 1000, Integer.MAX_VALUE);
    BytecodePatches.replaceConstant(
        "io.wimbrel.scheduler.ShardPoller", "prepareRefill", 1000, Integer.MAX_VALUE);
    return openReadGate().openContext(context);
  }

  /** A new shard's read gate keeps the queue short, which would hide the queue's defects. */
  private static RpcRewriter openReadGate() {
    return new RpcRewriter()
        .rewriteRequests(
            ShardRepairServiceGrpc.getPollShardMethod(),
            request -> request.toBuilder().setWorkerCount(10_000).build());
  }

  /** Reads every chunk record for each refill. The scenario's files are all in one directory. */
  static NodeContext rescanForEachRefill(NodeContext context) {
    BytecodePatches.filterArgument(
        "io.wimbrel.metadata.repair.RepairCoordinator",
        "pollShard",
        (coordinator, request) -> {
          if (((PollShardRequest) request).getRefillCount() > 0) {
            getShard(coordinator).scanChunks(ReadPurpose.REPAIR, 0, (_, _) -> true);
          }
          return request;
        });
    return context;
  }

  /**
   * Removes all three fences: the first leader ignores the loss of its lease, it polls shards with
   * a term that they accept, and workers keep following it.
   */
  static NodeContext removeFencing(NodeContext context) {
    var firstGrant = new AtomicReference<@Nullable LeaseResponse>();
    var firstLease = new AtomicReference<@Nullable SchedulerLease>();
    var deposed = new AtomicBoolean();
    return new RpcRewriter()
        .rewriteResponses(
            ClusterServiceGrpc.getAcquireLeaseMethod(),
            (_, response) -> {
              if (response.getGranted()) {
                firstGrant.compareAndSet(null, response);
              } else if (firstGrant.get() != null) {
                deposed.set(true);
              }
              return requireNonNullElse(firstGrant.get(), response);
            })
        .rewriteRequests(
            ShardRepairServiceGrpc.getPollShardMethod(),
            request ->
                deposed.get() ? request.toBuilder().setTerm(Long.MAX_VALUE).build() : request)
        .rewriteResponses(
            ClusterServiceGrpc.getPollClusterMethod(),
            (_, update) -> {
              if (!update.getLease().getHolderAddress().isEmpty()) {
                firstLease.compareAndSet(null, update.getLease());
              }
              SchedulerLease lease = firstLease.get();
              return lease == null ? update : update.toBuilder().setLease(lease).build();
            })
        .openContext(context);
  }

  /** The scheduler keeps its lease and its heartbeats, but requests no chunk after the first 50. */
  static NodeContext stopGranting(NodeContext context) {
    var remainingCount = new AtomicInteger(50);
    return new RpcRewriter()
        .rewriteRequests(
            ShardRepairServiceGrpc.getPollShardMethod(),
            request ->
                request.toBuilder()
                    .setRefillCount(Math.clamp(remainingCount.get(), 0, request.getRefillCount()))
                    .build())
        .rewriteResponses(
            ShardRepairServiceGrpc.getPollShardMethod(),
            (_, response) -> {
              PollShardResponse.Builder rewritten = response.toBuilder();
              if (remainingCount.addAndGet(-response.getRefill().getMarkIdsCount()) <= 0) {
                rewritten.getReportBuilder().setSchedulableMinimum(NO_HEALTH);
              }
              return rewritten.build();
            })
        .openContext(context);
  }

  private static Shard getShard(Object coordinator) {
    try {
      Field field = coordinator.getClass().getDeclaredField("shard");
      field.setAccessible(true);
      return (Shard) requireNonNull(field.get(coordinator));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read RepairCoordinator.shard", e);
    }
  }
}
