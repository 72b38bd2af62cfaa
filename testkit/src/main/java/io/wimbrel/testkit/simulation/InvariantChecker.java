package io.wimbrel.testkit.simulation;

import com.google.protobuf.Message;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunksDequeuedEvent;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.RefillAbandonedEvent;
import io.wimbrel.protocol.v1.RefillRequestedEvent;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.protocol.v1.ShardReportedEvent;
import io.wimbrel.protocol.v1.ShardSilentEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import io.wimbrel.testkit.simulation.HealthModel.ModelChunk;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Checks priority order, the queue bound and fencing at every trace event, and throws
 * IllegalStateException at the first violation.
 */
final class InvariantChecker implements EventSink {
  private static final int MAX_QUEUED_CHUNKS = 1000;
  private static final int NOT_SILENT = -1;

  private final VirtualTime time;
  private final HealthModel model;
  private final long inversionLimitNanos;
  private final Map<Long, ModelChunk> chunksByGrantId = new HashMap<>();
  private final int[] reservedCounts;
  private final int[] heldHealths;
  private final long[] reportedNanos;
  private long term;
  private int queuedCount;
  private int maxQueuedCount;
  private long grantCount;
  private long maxInversionNanos;

  InvariantChecker(VirtualTime time, HealthModel model, int shardCount, Duration inversionLimit) {
    this.time = time;
    this.model = model;
    inversionLimitNanos = inversionLimit.toNanos();
    reservedCounts = new int[shardCount];
    heldHealths = new int[shardCount];
    reportedNanos = new long[shardCount];
  }

  long getGrantCount() {
    return grantCount;
  }

  long getMaxInversionNanos() {
    return maxInversionNanos;
  }

  int getMaxQueuedCount() {
    return maxQueuedCount;
  }

  @Override
  public void recordEvent(Supplier<? extends Message> supplier) {
    switch ((Message) supplier.get()) {
      case ShardEntryApplied event ->
          event.getChangesList().forEach(change -> model.applyChange(event.getShardId(), change));
      case TermStartedEvent event when event.getTerm() >= term -> startTerm(event.getTerm());
      case RefillRequestedEvent event when event.getTerm() == term ->
          reservedCounts[event.getShardId()] += event.getReservedCount();
      case RefillAbandonedEvent event when event.getTerm() == term ->
          reservedCounts[event.getShardId()] = 0;
      case ShardReportedEvent event when event.getTerm() == term -> acceptReport(event);
      case ShardSilentEvent event when event.getTerm() == term ->
          heldHealths[event.getShardId()] = event.getHeldHealth();
      case ChunksDequeuedEvent event when event.getTerm() == term ->
          queuedCount -= event.getChunkIndexesCount();
      case ChunksGrantedEvent event -> checkGrants(event);
      case GrantsEndedEvent event when event.getTerm() == term ->
          event.getGrantIdsList().forEach(this::endGrant);
      default -> {}
    }
    maxQueuedCount = Math.max(maxQueuedCount, queuedCount + Arrays.stream(reservedCounts).sum());
    if (maxQueuedCount > MAX_QUEUED_CHUNKS) {
      throw new IllegalStateException(
          "bounded_queue: %d chunks are queued or reserved".formatted(maxQueuedCount));
    }
  }

  private void startTerm(long newTerm) {
    if (newTerm == term) {
      throw new IllegalStateException("fencing: term %d started twice".formatted(term));
    }
    term = newTerm;
    queuedCount = 0;
    Arrays.fill(reservedCounts, 0);
    Arrays.fill(heldHealths, NOT_SILENT);
    List.copyOf(chunksByGrantId.keySet()).forEach(this::endGrant);
  }

  private void acceptReport(ShardReportedEvent event) {
    reservedCounts[event.getShardId()] = 0;
    heldHealths[event.getShardId()] = NOT_SILENT;
    reportedNanos[event.getShardId()] = time.getTimeNanos();
    queuedCount += event.getChunkIndexesCount();
  }

  private void endGrant(long grantId) {
    ModelChunk chunk = chunksByGrantId.remove(grantId);
    if (chunk != null) {
      chunk.grantCount--;
    }
  }

  private void checkGrants(ChunksGrantedEvent event) {
    if (event.getTerm() != term) {
      throw new IllegalStateException(
          "fencing: term %d granted after term %d started".formatted(event.getTerm(), term));
    }
    for (int i = 0; i < event.getGrantIdsCount(); i++) {
      int health = event.getHealths(i);
      if (i == 0 || health != event.getHealths(i - 1)) {
        checkPriority(health);
      }
      ModelChunk chunk = model.findChunk(event.getShardIds(i), event.getChunkIndexes(i));
      if (chunk != null) {
        if (chunk.waitingHealth != health && chunk.waitingHealth != Healths.NONE) {
          recordInversion(time.getTimeNanos() - chunk.changedNanos, health, chunk);
        }
        model.recordGrant(chunk);
        chunksByGrantId.put(event.getGrantIds(i), chunk);
      }
      queuedCount--;
      grantCount++;
    }
  }

  private void checkPriority(int grantedHealth) {
    for (int heldHealth : heldHealths) {
      if (heldHealth != NOT_SILENT && grantedHealth > heldHealth) {
        throw new IllegalStateException(
            "priority_order: granted health %d while a silent shard holds dispatch at %d"
                .formatted(grantedHealth, heldHealth));
      }
    }
    for (int health = 0; health < grantedHealth; health++) {
      for (ModelChunk chunk : model.getDegradedChunks(health)) {
        if (chunk.grantCount == 0) {
          // A silent shard's last report stands, so only time before that report counts.
          long endNanos =
              heldHealths[chunk.shardId] == NOT_SILENT
                  ? time.getTimeNanos()
                  : reportedNanos[chunk.shardId];
          recordInversion(
              endNanos - chunk.knownSinceNanos[grantedHealth - 1], grantedHealth, chunk);
        }
      }
    }
  }

  private void recordInversion(long knownNanos, int grantedHealth, ModelChunk chunk) {
    maxInversionNanos = Math.max(maxInversionNanos, knownNanos);
    if (knownNanos > inversionLimitNanos) {
      throw new IllegalStateException(
          "priority_order: granted health %d while a chunk of shard %d with health %d was known for %d ms"
              .formatted(
                  grantedHealth,
                  chunk.shardId,
                  chunk.waitingHealth,
                  TimeUnit.NANOSECONDS.toMillis(knownNanos)));
    }
  }
}
