package io.wimbrel.scheduler;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Polls the shards: keeps their reports fresh, and the upload heap filled from the worst ones. */
final class ShardPoller {
  /** A refill for fewer worst chunks also brings the next health levels. */
  private static final int MIN_REFILL_SIZE = 64;

  private final SchedulerRpcs rpcs;
  private final TermTrace trace;
  private final List<TrackedShard> shards;
  private final UploadHeap heap;
  private int firstShardId;

  ShardPoller(SchedulerRpcs rpcs, TermTrace trace, List<TrackedShard> shards, UploadHeap heap) {
    this.rpcs = rpcs;
    this.trace = trace;
    this.shards = shards;
    this.heap = heap;
  }

  /** Refills from every shard whose worst chunk is no healthier than any gating minimum. */
  void sendRefills(long nowNanos) {
    int gatingMinimum = Healths.NONE - 1;
    int lowestMinimum = Healths.NONE;
    int secondMinimum = Healths.NONE;
    for (TrackedShard shard : shards) {
      if (!shard.hasFailedPoll()) {
        gatingMinimum = Math.min(gatingMinimum, shard.getGatingMinimum(nowNanos));
        secondMinimum = Math.clamp(shard.getRefillMinimum(), lowestMinimum, secondMinimum);
        lowestMinimum = Math.min(lowestMinimum, shard.getRefillMinimum());
      }
    }
    // Rotation gives shards with equal minima equal access to free capacity.
    firstShardId = (firstShardId + 1) % shards.size();
    var candidatesByMinimum = new TreeMap<Integer, List<TrackedShard>>();
    for (int i = 0; i < shards.size(); i++) {
      TrackedShard shard = shards.get((firstShardId + i) % shards.size());
      if (shard.getRefillMinimum() <= gatingMinimum) {
        candidatesByMinimum
            .computeIfAbsent(shard.getRefillMinimum(), _ -> new ArrayList<>())
            .add(shard);
      }
    }
    for (List<TrackedShard> candidates : candidatesByMinimum.values()) {
      long totalWeight = candidates.stream().mapToLong(TrackedShard::estimateWorstChunkCount).sum();
      for (TrackedShard shard : candidates) {
        int refillCount = prepareRefill(shard, candidates.size(), totalWeight);
        if (refillCount > 0) {
          sendPoll(shard, refillCount, Math.max(shard.getRefillMinimum(), secondMinimum), nowNanos);
        }
      }
    }
  }

  /**
   * Evicts healthier chunks, and returns the size of the shard's refill, or 0. A shard's quota of
   * the heap, and thus its rate of grants, follows its backlog, so that the largest shard does not
   * finish a health level alone.
   */
  private int prepareRefill(TrackedShard shard, int candidateCount, long totalWeight) {
    if (shard.isPollPending() || shard.isWithholding()) {
      return 0;
    }
    long worstCount = shard.estimateWorstChunkCount();
    int equalQuota = Math.ceilDiv(UploadHeap.CAPACITY, candidateCount);
    int quota =
        Math.clamp(
            Math.min(
                UploadHeap.CAPACITY * worstCount / totalWeight,
                Math.max(MIN_REFILL_SIZE, worstCount)),
            Math.min(MIN_REFILL_SIZE, Math.ceilDiv(equalQuota, 2)),
            UploadHeap.CAPACITY);
    int health = shard.getRefillMinimum();
    int targetCount = quota - heap.countShardChunksBelow(shard.getShardId(), health + 1);
    // A smaller refill is not worth a request.
    int minCount = Math.ceilDiv(Math.min(quota, equalQuota), 2);
    if (targetCount < minCount) {
      return 0;
    }
    releaseChunks(heap.removeHealthierThan(targetCount - heap.getFreeCapacity(), health), true);
    int refillCount = Math.min(targetCount, heap.getFreeCapacity());
    return refillCount >= minCount ? refillCount : 0;
  }

  void sendHeartbeats(long nowNanos, long hostEventSequence) {
    boolean clusterIdle = shards.stream().allMatch(shard -> shard.isIdle(hostEventSequence));
    for (TrackedShard shard : shards) {
      if (!shard.isPollPending() && shard.isHeartbeatDue(nowNanos, clusterIdle)) {
        sendPoll(shard, 0, 0, nowNanos);
      }
    }
  }

  void discardQueue() {
    releaseChunks(heap.removeHealthierThan(UploadHeap.CAPACITY, TrackedShard.NO_DISPATCH), false);
  }

  private void sendPoll(TrackedShard shard, int refillCount, int maxHealth, long nowNanos) {
    PollShardRequest.Builder builder =
        shard
            .beginPoll(nowNanos)
            .setTerm(trace.getTerm())
            .setRefillCount(refillCount)
            .setRefillMaxHealth(maxHealth);
    MarkedChunks.Builder queued = builder.getQueuedBuilder();
    heap.getShardChunks(shard.getShardId())
        .forEach(chunk -> queued.addMarkIds(chunk.markId()).addHealths(chunk.health()));
    if (refillCount > 0) {
      heap.reserveCapacity(shard.getShardId(), refillCount);
      trace.recordRefillRequested(shard.getShardId(), refillCount);
    }
    PollShardRequest request = builder.build();
    rpcs.pollShard(
        request,
        response -> {
          if (trace.hasEnded()) {
            return;
          }
          if (response == null
              || response.getSession().getShardTerm() < shard.getSession().getShardTerm()) {
            handleFailure(shard, request);
          } else {
            handleResponse(shard, request, response);
          }
        });
  }

  private void handleFailure(TrackedShard shard, PollShardRequest request) {
    if (request.getRefillCount() > 0) {
      heap.cancelReservation(shard.getShardId());
      trace.recordRefillAbandoned(shard.getShardId());
    }
    boolean wasSilent = shard.isSilent();
    shard.recordFailure();
    if (shard.isSilent() && !wasSilent) {
      releaseChunks(heap.removeShardChunks(shard.getShardId()), false);
      trace.recordShardSilent(shard.getShardId(), shard.getOverallMinimum());
    }
  }

  private void handleResponse(
      TrackedShard shard, PollShardRequest request, PollShardResponse response) {
    int shardId = shard.getShardId();
    if (!response.getSession().equals(shard.getSession())) {
      // The shard dropped these marks, so its report already covers the chunks.
      trace.recordDequeued(heap.removeShardChunks(shardId), false);
    }
    discardChangedChunks(shard, response.getChanged());
    if (request.getRefillCount() > 0
        || request.getAcceptedSequence() == 0
        || shard.hasFailedPoll()
        || !response.getReport().equals(shard.getReport())) {
      trace.recordShardReported(shardId, response);
    }
    shard.acceptResponse(request, response);
    heap.addRefill(shardId, response.getSession(), response.getRefill());
  }

  private void discardChangedChunks(TrackedShard shard, MarkedChunks changed) {
    var discarded = new ArrayList<SelectedChunk>();
    for (int i = 0; i < changed.getMarkIdsCount(); i++) {
      SelectedChunk chunk = heap.removeChunk(shard.getShardId(), changed.getMarkIds(i));
      if (chunk != null) {
        shard.releaseChunk(chunk, changed.getHealths(i));
        discarded.add(chunk);
      }
    }
    trace.recordDequeued(discarded, false);
  }

  private void releaseChunks(List<SelectedChunk> chunks, boolean evicted) {
    chunks.forEach(chunk -> shards.get(chunk.shardId()).releaseChunk(chunk, chunk.health()));
    trace.recordDequeued(chunks, evicted);
  }
}
