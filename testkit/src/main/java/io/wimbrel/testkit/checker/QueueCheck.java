package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunksDequeuedEvent;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.RefillAbandonedEvent;
import io.wimbrel.protocol.v1.RefillRequestedEvent;
import io.wimbrel.protocol.v1.ShardReportedEvent;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks bounded_queue by replaying each term's reservations, refills, evictions and grants. */
final class QueueCheck implements EventHandler {
  private static final int MAX_QUEUED_CHUNKS = 1000;

  private record QueuedChunk(int shardId, int chunkIndex) {}

  private static final class TermQueue {
    /** A reused index can be queued twice. */
    final Map<QueuedChunk, Integer> entryCounts = new HashMap<>();

    final Int2IntOpenHashMap reservationsByShardId = new Int2IntOpenHashMap();

    /** Entries and reservations. */
    int size;
  }

  private final Findings findings;
  private final Map<Long, TermQueue> queuesByTerm = new HashMap<>();
  private int maxQueuedCount;

  QueueCheck(Findings findings) {
    this.findings = findings;
  }

  int getMaxQueuedCount() {
    return maxQueuedCount;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case RefillRequestedEvent request -> {
        TermQueue queue = getQueue(request.getTerm());
        queue.reservationsByShardId.addTo(request.getShardId(), request.getReservedCount());
        growQueue(queue, request.getReservedCount());
      }
      case RefillAbandonedEvent abandoned -> {
        TermQueue queue = getQueue(abandoned.getTerm());
        queue.size -= queue.reservationsByShardId.remove(abandoned.getShardId());
      }
      case ShardReportedEvent report -> {
        TermQueue queue = getQueue(report.getTerm());
        queue.size -= queue.reservationsByShardId.remove(report.getShardId());
        for (int chunkIndex : report.getChunkIndexesList()) {
          queue.entryCounts.merge(
              new QueuedChunk(report.getShardId(), chunkIndex), 1, Integer::sum);
        }
        growQueue(queue, report.getChunkIndexesCount());
      }
      case ChunksDequeuedEvent dequeued ->
          removeChunks(
              dequeued.getTerm(), dequeued.getShardIdsList(), dequeued.getChunkIndexesList());
      case ChunksGrantedEvent granted ->
          removeChunks(granted.getTerm(), granted.getShardIdsList(), granted.getChunkIndexesList());
      default -> {}
    }
  }

  private void growQueue(TermQueue queue, int count) {
    if (count == 0) {
      return;
    }
    queue.size += count;
    maxQueuedCount = Math.max(maxQueuedCount, queue.size);
    findings.countChecks(Rule.BOUNDED_QUEUE, 1);
    if (queue.size > MAX_QUEUED_CHUNKS) {
      findings.addViolation(
          Rule.BOUNDED_QUEUE,
          "%d chunks are queued or in transit, but the bound is %d",
          queue.size,
          MAX_QUEUED_CHUNKS);
    }
  }

  private void removeChunks(long term, List<Integer> shardIds, List<Integer> chunkIndexes) {
    TermQueue queue = getQueue(term);
    for (int index = 0; index < shardIds.size(); index++) {
      var chunk = new QueuedChunk(shardIds.get(index), chunkIndexes.get(index));
      Integer count = queue.entryCounts.remove(chunk);
      if (count == null) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "index %d of shard %d left the queue of term %d without a refill",
            chunk.chunkIndex(),
            chunk.shardId(),
            term);
        continue;
      }
      queue.size--;
      if (count > 1) {
        queue.entryCounts.put(chunk, count - 1);
      }
    }
  }

  private TermQueue getQueue(long term) {
    return queuesByTerm.computeIfAbsent(term, _ -> new TermQueue());
  }
}
