package io.wimbrel.scheduler;

import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.WorkerLoad;
import io.wimbrel.protocol.v1.WorkerStatus;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers that poll this scheduler, their held requests and their started chunks. */
final class WorkerPool {
  /** Bounds the scheduler's memory: a started chunk takes about 100 bytes. */
  private static final int MAX_STARTED_CHUNKS = 250_000;

  /** Four heartbeats. A worker that was only delayed still commits, so a false expiry is cheap. */
  private static final long WORKER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long EXPIRY_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MAX_WAIT_MS = 1000;

  /** Smaller batches would multiply the requests to shards. */
  private static final int SMALL_CHUNK_BATCH_SIZE = 32;

  /**
   * A batch of this many bytes outweighs its request, and is better shared among workers' links.
   */
  private static final long BATCH_BYTES = 4 << 20;

  /** Every running worker with a free slot polls within this time. */
  private static final long POLL_ROUND_NANOS = Duration.ofMillis(60).toNanos();

  /** The fastest of many estimates is an outlier, so workers are compared with this quantile. */
  private static final double FAST_QUANTILE = 0.1;

  private record StartedChunk(SelectedChunk chunk, long chargedBytes, WorkerSpeed.Start start) {}

  private static final class PolledWorker {
    final Long2ObjectLinkedOpenHashMap<StartedChunk> startedChunks =
        new Long2ObjectLinkedOpenHashMap<>();
    final WorkerSpeed speed = new WorkerSpeed();
    PollGrantsRequest request = PollGrantsRequest.getDefaultInstance();
    long polledNanos;

    /** The time of its last grant of chunks at risk, or null. */
    @Nullable Long urgentGrantNanos;

    /** Orders the workers by their last reassignment; 0 without one. */
    long reassignmentNumber;

    /** The grants in the response to request. */
    List<SelectedChunk> unconfirmedGrants = List.of();
  }

  private final Map<Long, PolledWorker> workers = new LinkedHashMap<>();

  /** The responders of unanswered requests, oldest first. Each request has a free slot. */
  private final LinkedHashMap<PolledWorker, Consumer<PollGrantsResponse>> responders =
      new LinkedHashMap<>();

  private final Reassignments reassignments = new Reassignments();
  private final TermTrace trace;
  private final List<TrackedShard> shards;
  private final BandwidthBudget budget;
  private final PollGrantsResponse emptyResponse;
  private final int minBatchSize;
  private long nextExpiryNanos;
  private int startedCount;
  private long grantedCount;
  private long reassignmentCount;
  private long repairedCount;

  WorkerPool(
      TermTrace trace,
      List<TrackedShard> shards,
      BandwidthBudget budget,
      long chunkBytes,
      long nowNanos) {
    minBatchSize = Math.clamp(BATCH_BYTES / chunkBytes, 1, SMALL_CHUNK_BATCH_SIZE);
    this.trace = trace;
    this.shards = shards;
    this.budget = budget;
    emptyResponse = PollGrantsResponse.newBuilder().setTerm(trace.getTerm()).build();
    nextExpiryNanos = nowNanos;
  }

  void handlePoll(
      PollGrantsRequest request, Consumer<PollGrantsResponse> responder, long nowNanos) {
    PolledWorker worker = workers.computeIfAbsent(request.getWorkerId(), _ -> new PolledWorker());
    if (request.getSequence() <= worker.request.getSequence()) {
      // Term 0 keeps the worker from accepting this instead of the response that has its grants.
      responder.accept(PollGrantsResponse.getDefaultInstance());
      return;
    }

    sendResponse(worker, emptyResponse);
    // A grant in its backoff says nothing about this worker's speed. Older builds send no count.
    if (request.hasRunningCount()
        ? request.getRunningCount() + worker.request.getRunningCount() > 0
            || hasCommittedResult(request)
        : !worker.startedChunks.isEmpty()) {
      worker.speed.addBusyTime(nowNanos - worker.polledNanos, nowNanos);
    }
    endGrants(worker, request.getResultsList(), nowNanos);
    if (request.getAcceptedSequence() != worker.request.getSequence()) {
      revokeGrants(
          worker, worker.unconfirmedGrants.stream(), GrantOutcome.GRANT_OUTCOME_LOST, nowNanos);
    }
    worker.unconfirmedGrants = List.of();
    worker.request = request.toBuilder().clearResults().build();
    worker.polledNanos = nowNanos;
    if (request.getFreeSlots() > 0) {
      responders.put(worker, responder);
    } else {
      responder.accept(emptyResponse);
    }
  }

  private static boolean hasCommittedResult(PollGrantsRequest request) {
    return request.getResultsList().stream().anyMatch(WorkerPool::isCommitted);
  }

  private static boolean isCommitted(GrantResult result) {
    return result.getOutcome() == GrantOutcome.GRANT_OUTCOME_REPAIRED
        || result.getOutcome() == GrantOutcome.GRANT_OUTCOME_PARTIAL;
  }

  /** Grants one batch with health at most maxHealth. Returns false when it cannot. */
  boolean grantBatch(
      UploadHeap heap, int maxHealth, boolean tail, long nowNanos, BooleanSupplier holdsLease) {
    int allowedCount =
        Math.min(budget.getAllowedGrantCount(nowNanos), MAX_STARTED_CHUNKS - startedCount);
    if (responders.isEmpty() || allowedCount == 0 || !heap.hasChunkAtOrBelow(maxHealth)) {
      return false;
    }
    PolledWorker worker = chooseWorker(heap.getLeastHealthy(), tail, nowNanos);
    if (worker == null) {
      return false;
    }
    int batchSize = chooseBatchSize(heap, worker, nowNanos);
    List<SelectedChunk> chunks =
        removeChunks(heap, worker.request, Math.min(batchSize, allowedCount), maxHealth);
    if (chunks.isEmpty()) {
      sendResponse(worker, emptyResponse);
      return true;
    }
    trace.recordGranted(worker.request.getWorkerName(), chunks);
    PollGrantsResponse.Builder response = emptyResponse.toBuilder();
    for (SelectedChunk chunk : chunks) {
      response
          .addGrantsBuilder()
          .setGrantId(chunk.arrivalNumber())
          .setShardId(chunk.shardId())
          .setChunkIndex(chunk.chunkIndex())
          .setHealth(chunk.health());
      worker.startedChunks.put(
          chunk.arrivalNumber(),
          new StartedChunk(chunk, budget.chargeGrant(), worker.speed.recordGrant(nowNanos)));
      reassignments.removeChunk(chunk);
    }
    startedCount += chunks.size();
    // The process can be paused at any point, so only a check after the decision shows it current.
    if (!holdsLease.getAsBoolean()) {
      revokeGrants(worker, chunks.stream(), GrantOutcome.GRANT_OUTCOME_WITHDRAWN, nowNanos);
      return false;
    }
    worker.unconfirmedGrants = chunks;
    grantedCount += chunks.size();
    sendResponse(worker, response.build());
    return true;
  }

  /**
   * Returns the waiting worker whose last reassignment is oldest, so that a failing chunk reaches
   * every worker in turn. Returns null while the chunk awaits a worker that has no free slot,
   * because the waiting ones failed on it or are slow. In the tail of an emergency, the workers
   * with the most running repairs count as slow.
   */
  private @Nullable PolledWorker chooseWorker(SelectedChunk chunk, boolean tail, long nowNanos) {
    Predicate<PolledWorker> passedOver =
        worker -> reassignments.isReturnedBy(chunk, worker.request.getWorkerId());
    Optional<Long> fastNanos = estimateFastRepairNanos(passedOver.negate(), nowNanos);
    long maxRunningCount =
        tail
            ? findQuantile(passedOver.negate(), worker -> worker.request.getRunningCount(), 0.5)
                .orElse(Long.MAX_VALUE)
            : Long.MAX_VALUE;
    return responders.keySet().stream()
        .filter(worker -> worker.request.getRunningCount() <= maxRunningCount)
        .filter(worker ->
            fastNanos.isEmpty()
                || !(passedOver.test(worker) || worker.speed.isSlow(fastNanos.get(), nowNanos)))
        .min(
            Comparator.comparing(passedOver::test)
                .thenComparingLong(worker -> worker.reassignmentNumber))
        .orElse(null);
  }

  /** Returns the lease_timeout_ms for workerId, or nothing if no other worker could take over. */
  Optional<Duration> computeLeaseTimeout(long workerId, long nowNanos) {
    return estimateFastRepairNanos(worker -> worker.request.getWorkerId() != workerId, nowNanos)
        .map(WorkerSpeed::computeLeaseTimeout);
  }

  private Optional<Long> estimateFastRepairNanos(Predicate<PolledWorker> filter, long nowNanos) {
    return findQuantile(
        filter, worker -> worker.speed.estimateRepairNanos(nowNanos), FAST_QUANTILE);
  }

  /** Returns a quantile of metric among the workers that match filter and are not failing. */
  private Optional<Long> findQuantile(
      Predicate<PolledWorker> filter, ToLongFunction<PolledWorker> metric, double quantile) {
    long[] values =
        workers.values().stream()
            .filter(worker -> !worker.request.getFailing() && filter.test(worker))
            .mapToLong(metric)
            .sorted()
            .toArray();
    return values.length == 0
        ? Optional.empty()
        : Optional.of(values[(int) (quantile * values.length)]);
  }

  /**
   * When only a few large chunks are at risk, workers take turns, so that all their links are used.
   */
  private int chooseBatchSize(UploadHeap heap, PolledWorker worker, long nowNanos) {
    int urgentCount = minBatchSize > 1 ? 0 : heap.countChunksBelow(worker.request.getSafeHealth());
    if (urgentCount == 0) {
      return Math.max(minBatchSize, Math.ceilDiv(heap.getQueuedCount(), responders.size()));
    }
    long waitingCount =
        shards.stream().mapToLong(TrackedShard::getUrgentChunkCount).sum() - startedCount;
    int share =
        Math.ceilDiv(Math.clamp(waitingCount, urgentCount, Integer.MAX_VALUE), workers.size());
    if (share < worker.request.getFreeSlots()
        && worker.urgentGrantNanos != null
        && nowNanos - worker.urgentGrantNanos < POLL_ROUND_NANOS) {
      return 0;
    }
    worker.urgentGrantNanos = nowNanos;
    return share;
  }

  /**
   * Removes the least healthy chunks for which request has slots, at most maxCount. A chunk that
   * this worker returned ends the batch, unless {@link #chooseWorker} found no other worker for it.
   */
  private List<SelectedChunk> removeChunks(
      UploadHeap heap, PollGrantsRequest request, int maxCount, int maxHealth) {
    var chunks = new ArrayList<SelectedChunk>();
    while (chunks.size() < maxCount && heap.hasChunkAtOrBelow(maxHealth)) {
      SelectedChunk chunk = heap.getLeastHealthy();
      int reservedCount = chunk.health() < request.getSafeHealth() ? 0 : request.getReservedSlots();
      if (chunks.size() >= request.getFreeSlots() - reservedCount
          || (!chunks.isEmpty() && reassignments.isReturnedBy(chunk, request.getWorkerId()))) {
        break;
      }
      chunks.add(heap.removeLeastHealthy());
    }
    return chunks;
  }

  /** Answers requests that reached their max_wait_ms, and expires workers that stopped polling. */
  void handleTimeouts(long nowNanos) {
    if (nowNanos - nextExpiryNanos < 0) {
      return;
    }
    nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
    reassignments.removeExpired(nowNanos);
    for (var iterator = workers.values().iterator(); iterator.hasNext(); ) {
      PolledWorker worker = iterator.next();
      long elapsedNanos = nowNanos - worker.polledNanos;
      if (TimeUnit.NANOSECONDS.toMillis(elapsedNanos)
          >= Math.min(MAX_WAIT_MS, worker.request.getMaxWaitMs())) {
        sendResponse(worker, emptyResponse);
      }
      if (elapsedNanos >= WORKER_TIMEOUT_NANOS) {
        revokeGrants(
            worker, streamStartedChunks(worker), GrantOutcome.GRANT_OUTCOME_EXPIRED, nowNanos);
        iterator.remove();
      }
    }
  }

  /** Tells every waiting worker that this scheduler no longer leads. */
  void rejectHeldRequests() {
    responders
        .values()
        .forEach(responder -> responder.accept(PollGrantsResponse.getDefaultInstance()));
    responders.clear();
  }

  int getWorkerCount() {
    return workers.size();
  }

  /** Omits workers that have probably crashed, and have not expired yet. */
  int countPollingWorkers(long nowNanos) {
    return (int)
        workers.values().stream()
            .filter(worker ->
                TimeUnit.NANOSECONDS.toMillis(nowNanos - worker.polledNanos) < MAX_WAIT_MS)
            .count();
  }

  List<WorkerLoad> listLoads() {
    return workers.values().stream().map(worker -> worker.request.getLoad()).toList();
  }

  long countSlots() {
    return workers.values().stream()
        .mapToLong(worker -> worker.request.getConcurrencyLimit())
        .sum();
  }

  long getRepairedCount() {
    return repairedCount;
  }

  Stream<SelectedChunk> streamStartedChunks() {
    return workers.values().stream().flatMap(worker -> streamStartedChunks(worker));
  }

  private static Stream<SelectedChunk> streamStartedChunks(PolledWorker worker) {
    return worker.startedChunks.values().stream().map(StartedChunk::chunk);
  }

  void addStatus(SchedulerStatus.Builder status) {
    status.setStartedChunks(startedCount).setGrantedChunks(grantedCount);
    for (PolledWorker worker : workers.values()) {
      status.addWorkers(
          WorkerStatus.newBuilder()
              .setName(worker.request.getWorkerName())
              .setStartedChunks(worker.startedChunks.size())
              .setConcurrencyLimit(worker.request.getConcurrencyLimit())
              .setFailing(worker.request.getFailing()));
    }
  }

  private void sendResponse(PolledWorker worker, PollGrantsResponse response) {
    Consumer<PollGrantsResponse> responder = responders.remove(worker);
    if (responder != null) {
      responder.accept(response);
    }
  }

  private void revokeGrants(
      PolledWorker worker, Stream<SelectedChunk> chunks, GrantOutcome outcome, long nowNanos) {
    var result = GrantResult.newBuilder().setTerm(trace.getTerm()).setOutcome(outcome);
    endGrants(
        worker,
        chunks.map(chunk -> result.setGrantId(chunk.arrivalNumber()).build()).toList(),
        nowNanos);
  }

  /** Ignores results that are repeated, or belong to an expired grant or another term. */
  private void endGrants(PolledWorker worker, List<GrantResult> results, long nowNanos) {
    var endedResults = new ArrayList<GrantResult>(results.size());
    for (GrantResult result : results) {
      StartedChunk started =
          result.getTerm() == trace.getTerm()
              ? worker.startedChunks.remove(result.getGrantId())
              : null;
      if (started == null) {
        continue;
      }
      TrackedShard shard = shards.get(started.chunk().shardId());
      // The chunk may have lost pieces since its grant, so its granted health is no lower bound.
      shard.releaseChunk(
          started.chunk(), result.hasHealth() ? result.getHealth() : shard.getOverallMinimum());
      budget.settleGrant(started.chargedBytes(), result.getTransferredBytes());
      startedCount--;
      worker.speed.recordGrantEnd(started.start());
      if (isCommitted(result)) {
        repairedCount++;
        worker.speed.recordRepair(started.start(), nowNanos);
      } else if (result.getOutcome() == GrantOutcome.GRANT_OUTCOME_EXPIRED) {
        worker.speed.recordTimeout(started.start(), nowNanos);
      }
      if (result.getReassign()) {
        reassignments.addChunk(started.chunk(), worker.request.getWorkerId(), nowNanos);
        worker.reassignmentNumber = ++reassignmentCount;
      }
      endedResults.add(result);
    }
    trace.recordGrantsEnded(endedResults);
  }
}
