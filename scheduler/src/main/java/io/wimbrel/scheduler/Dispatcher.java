package io.wimbrel.scheduler;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.ChunkStates;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.protocol.v1.ScheduledShardStatus;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The state of one scheduler term, and the dispatch rule: the head of the upload heap starts only
 * if it is no healthier than every shard's dispatch limit.
 */
final class Dispatcher {
  private static final long LAG_ALERT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int RATE_SAMPLE_COUNT = 5;

  private record RateSample(long timeNanos, long repairedCount) {}

  private final SchedulerEnvironment environment;
  private final TermTrace trace;
  private final List<TrackedShard> shards = new ArrayList<>();
  private final UploadHeap heap;
  private final ShardPoller poller;
  private final BandwidthBudget budget;
  private final WorkerPool workers;
  private final DelayedSequence requiredHostEvent;
  private final DelayedSequence overdueHostEvent;
  private final ArrayDeque<RateSample> rateSamples = new ArrayDeque<>();
  private final RepairMeter meter;
  private final Emergency emergency;
  private Settings settings;
  private long latestHostEventSequence;
  private boolean leaseValid = true;

  Dispatcher(
      SchedulerEnvironment environment,
      SchedulerLease lease,
      int shardCount,
      long hostEventSequence,
      Settings settings) {
    this.environment = environment;
    this.settings = settings;
    latestHostEventSequence = hostEventSequence;
    ClusterConfig config = environment.config();
    long nowNanos = environment.getTimeNanos();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      // An initial shard that never reported may hold a chunk of any health; an added one began
      // empty.
      int defaultMinimum = shardId < config.shardCount() ? 0 : Healths.NONE;
      shards.add(
          new TrackedShard(
              shardId, lease.getShardMinimaOrDefault(shardId, defaultMinimum), nowNanos));
    }
    trace = new TermTrace(environment.events(), lease);
    heap = new UploadHeap(shards.size());
    poller = new ShardPoller(environment.rpcs(), trace, shards, heap);
    budget = new BandwidthBudget((long) config.totalPieces() * config.pieceBytes(), nowNanos);
    workers =
        new WorkerPool(
            trace, shards, budget, (long) config.dataPieces() * config.pieceBytes(), nowNanos);
    requiredHostEvent = new DelayedSequence(hostEventSequence, TrackedShard.MAX_STALENESS_NANOS);
    overdueHostEvent = new DelayedSequence(hostEventSequence, LAG_ALERT_NANOS);
    rateSamples.add(new RateSample(nowNanos, 0));
    meter = new RepairMeter(shards, environment.config().repairThreshold(), nowNanos);
    emergency = new Emergency(nowNanos);
    applySettings();
  }

  long getTerm() {
    return trace.getTerm();
  }

  void updateCluster(long hostEventSequence, Settings newSettings) {
    latestHostEventSequence = hostEventSequence;
    requiredHostEvent.recordSequence(hostEventSequence, environment.getTimeNanos());
    overdueHostEvent.recordSequence(hostEventSequence, environment.getTimeNanos());
    if (!newSettings.equals(settings)) {
      settings = newSettings;
      applySettings();
    }
  }

  /** Only a restore or recovery lowers shardCount, and that ends the term. */
  void updateShardCount(int shardCount) {
    if (shardCount > shards.size()) {
      while (shards.size() < shardCount) {
        shards.add(
            TrackedShard.createEmpty(
                shards.size(), latestHostEventSequence, environment.getTimeNanos()));
      }
      heap.addShards(shardCount);
      applySettings();
    }
  }

  /** Stops dispatch until each shard has applied the host events known now, or fails a new poll. */
  void resumeAfterLeaseExpiry() {
    shards.forEach(TrackedShard::requireNewPoll);
    requiredHostEvent.skipDelay();
  }

  private void applySettings() {
    Set<Integer> excludedIds = Set.copyOf(settings.getExcludedShards().getShardIdsList());
    shards.forEach(shard -> shard.setExcluded(excludedIds.contains(shard.getShardId())));
    budget.setLimit(settings.getRepairLimitBytesPerS());
    trace.recordSettings(settings);
  }

  void pollGrants(PollGrantsRequest request, Consumer<PollGrantsResponse> responder) {
    workers.handlePoll(
        request,
        response -> responder.accept(addBacklogState(response, request)),
        environment.getTimeNanos());
  }

  /**
   * Adds the state from which a worker decides how to stage its repairs, and whose leases expire.
   */
  private PollGrantsResponse addBacklogState(
      PollGrantsResponse response, PollGrantsRequest request) {
    var builder =
        response.toBuilder()
            .setWorkerCount(workers.getWorkerCount())
            .setPaused(settings.getRepairPaused());
    if (heap.getQueuedCount() > 0) {
      builder.setQueuedMinimum(heap.getLeastHealthy().health());
    }
    builder.setUrgentChunkCount(countUrgentChunks());
    builder.setUrgentBacklog(builder.getUrgentChunkCount() > 2L * workers.getWorkerCount());
    long nowNanos = environment.getTimeNanos();
    // A chunk that must wait for bandwidth gains nothing by returning, unless others would take it.
    if (heap.getQueuedCount() > 0 || budget.getAllowedGrantCount(nowNanos) > 0) {
      workers
          .computeLeaseTimeout(request.getWorkerId(), nowNanos)
          .ifPresent(timeout ->
              builder
                  .setLeaseTimeoutMs(timeout.toMillis())
                  .setEmergencyTail(isEmergencyTail(nowNanos)));
    }
    return builder.build();
  }

  private boolean isEmergencyTail(long nowNanos) {
    return findWaitingMinimum() >= environment.config().minUploadPieces()
        && emergency.isInTail(countUrgentChunks(), nowNanos);
  }

  private int findWaitingMinimum() {
    int health = heap.getQueuedCount() > 0 ? heap.getLeastHealthy().health() : Healths.NONE;
    return shards.stream().mapToInt(TrackedShard::getWaitingMinimum).reduce(health, Math::min);
  }

  private long countUrgentChunks() {
    return shards.stream().mapToLong(TrackedShard::getUrgentChunkCount).sum();
  }

  void runStep(long leaseDeadlineNanos) {
    long nowNanos = environment.getTimeNanos();
    leaseValid = leaseDeadlineNanos - nowNanos > 0;
    workers.handleTimeouts(nowNanos);
    int workerCount = workers.countPollingWorkers(nowNanos);
    shards.forEach(shard -> shard.setWorkerCount(workerCount));
    if (leaseValid && !settings.getRepairPaused()) {
      grantChunks(nowNanos, leaseDeadlineNanos);
      poller.sendRefills(nowNanos);
    } else {
      poller.discardQueue();
    }
    // Without a lease, a report could not be passed on to a successor.
    if (leaseValid) {
      poller.sendHeartbeats(nowNanos, latestHostEventSequence);
    }
    meter.recordState(findDispatchState(nowNanos), nowNanos);
    if (nowNanos - rateSamples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      meter.takeSample(nowNanos);
      rateSamples.addLast(new RateSample(nowNanos, workers.getRepairedCount()));
      if (rateSamples.size() > RATE_SAMPLE_COUNT) {
        rateSamples.removeFirst();
      }
      trace.recordAlerts(getStatus().getAlertsList());
    }
  }

  /**
   * In an emergency no safe chunk starts, because it would take link time from the last ones at
   * risk.
   */
  private void grantChunks(long nowNanos, long leaseDeadlineNanos) {
    int dispatchLimit = computeDispatchLimit(nowNanos);
    int maxUrgentHealth = environment.config().minUploadPieces() - 1;
    long urgentCount = countUrgentChunks();
    if (urgentCount == 0) {
      emergency.recordSafety(nowNanos);
    } else if (heap.hasChunkAtOrBelow(maxUrgentHealth) && workers.getWorkerCount() > 0) {
      emergency.recordQueuedRisk(urgentCount, workers.countSlots(), nowNanos);
    }
    if (emergency.isActive(nowNanos)) {
      dispatchLimit = Math.min(dispatchLimit, maxUrgentHealth);
    }
    dispatchLimit = Math.min(dispatchLimit, getPauseLimit());
    BooleanSupplier holdsLease = () -> leaseDeadlineNanos - environment.getTimeNanos() > 0;
    boolean tail = emergency.isInTail(urgentCount, nowNanos);
    boolean granted = true;
    while (granted && holdsLease.getAsBoolean()) {
      granted = workers.grantBatch(heap, dispatchLimit, tail, nowNanos, holdsLease);
    }
  }

  /** Returns what keeps the worst waiting chunk from starting. */
  private RepairBottleneck findDispatchState(long nowNanos) {
    int health = findWaitingMinimum();
    int blockedHealth = Healths.NONE;
    int silentHealth = Healths.NONE;
    for (TrackedShard shard : shards) {
      blockedHealth = Math.min(blockedHealth, shard.getReport().getBlockedMinimum());
      if (shard.isSilent()) {
        silentHealth = Math.min(silentHealth, shard.getWaitingMinimum());
      }
    }
    if (settings.getRepairPaused()) {
      return RepairBottleneck.REPAIR_BOTTLENECK_PAUSED;
    } else if (health > environment.config().totalPieces()) {
      return RepairBottleneck.REPAIR_BOTTLENECK_NONE;
    } else if (health > getPauseLimit()) {
      return RepairBottleneck.REPAIR_BOTTLENECK_PAUSED;
    } else if (health == blockedHealth) {
      return RepairBottleneck.REPAIR_BOTTLENECK_HOST_SPACE;
    } else if (budget.getAllowedGrantCount(nowNanos) == 0) {
      return RepairBottleneck.REPAIR_BOTTLENECK_LIMIT;
    }
    // An empty queue is no evidence: shards withhold safe chunks until earlier repairs commit.
    return health == silentHealth || health > computeDispatchLimit(nowNanos)
        ? RepairBottleneck.REPAIR_BOTTLENECK_METADATA
        : RepairBottleneck.REPAIR_BOTTLENECK_WORKERS;
  }

  /** Returns the greatest health that a timed pause lets start. */
  private int getPauseLimit() {
    return settings.hasTimedPause()
        ? Math.max(
            environment.config().minUploadPieces() - 1, settings.getTimedPause().getAboveHealth())
        : Healths.NONE;
  }

  private int computeDispatchLimit(long nowNanos) {
    long requiredSequence = requiredHostEvent.getDelayedSequence(nowNanos);
    int limit = leaseValid && !settings.getRepairPaused() ? Healths.NONE : TrackedShard.NO_DISPATCH;
    for (TrackedShard shard : shards) {
      limit = Math.min(limit, shard.getDispatchLimit(nowNanos, requiredSequence));
    }
    return limit;
  }

  void endTerm() {
    trace.recordTermEnded();
    workers.rejectHeldRequests();
  }

  int getReachableShardCount() {
    return (int) shards.stream().filter(shard -> !shard.isSilent()).count();
  }

  Map<Integer, Integer> getShardMinima() {
    return shards.stream()
        .collect(Collectors.toMap(TrackedShard::getShardId, TrackedShard::getOverallMinimum));
  }

  SchedulerStatus getStatus() {
    long nowNanos = environment.getTimeNanos();
    RateSample oldest = rateSamples.getFirst();
    long sampledNanos = Math.max(SAMPLE_INTERVAL_NANOS, nowNanos - oldest.timeNanos());
    var status =
        SchedulerStatus.newBuilder()
            .setTerm(getTerm())
            .setQueuedChunks(heap.getQueuedCount())
            .setFlow(meter.getFlow(workers.listLoads()))
            .setPaused(settings.getRepairPaused())
            .setRepairsPerS(
                (workers.getRepairedCount() - oldest.repairedCount()) * 1e9 / sampledNanos);
    for (TrackedShard shard : shards) {
      status.setBlockedChunks(status.getBlockedChunks() + shard.getReport().getBlockedCount());
      status.addShards(
          ScheduledShardStatus.newBuilder()
              .setShardId(shard.getShardId())
              .setReport(shard.getReport())
              .setSilent(shard.isSilent())
              .setExcluded(shard.isExcluded()));
    }
    workers.addStatus(status);
    return status
        .addAllAlerts(
            DispatchAlerts.listAlerts(
                status, settings, leaseValid, overdueHostEvent.getDelayedSequence(nowNanos)))
        .build();
  }

  ChunkStates getChunkStates(ChunkIndexes chunks) {
    int shardId = chunks.getShardId();
    if (shardId < 0 || shardId >= shards.size()) {
      throw new IllegalArgumentException(
          "shard_id must be from 0 to %d, but was %d".formatted(shards.size() - 1, shardId));
    }
    var states = new HashMap<Integer, ChunkState>();
    chunks
        .getChunkIndexesList()
        .forEach(index -> states.put(index, ChunkState.CHUNK_STATE_UNSELECTED));
    heap.getShardChunks(shardId)
        .forEach(chunk -> states.replace(chunk.chunkIndex(), ChunkState.CHUNK_STATE_QUEUED));
    workers
        .streamStartedChunks()
        .filter(chunk -> chunk.shardId() == shardId)
        .forEach(chunk -> states.replace(chunk.chunkIndex(), ChunkState.CHUNK_STATE_STARTED));
    return ChunkStates.newBuilder()
        .addAllStates(chunks.getChunkIndexesList().stream().map(states::get).toList())
        .build();
  }
}
