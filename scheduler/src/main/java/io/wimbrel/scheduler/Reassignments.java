package io.wimbrel.scheduler;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;

/** The chunks that a worker returned so that another one makes the next attempt. */
final class Reassignments {
  /** The longest that a chunk waits for another worker. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Reassignment(long workerId, long timeNanos) {}

  /** By shard and chunk index, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Reassignment> reassignments =
      new Long2ObjectLinkedOpenHashMap<>();

  void addChunk(SelectedChunk chunk, long workerId, long nowNanos) {
    reassignments.putAndMoveToLast(computeKey(chunk), new Reassignment(workerId, nowNanos));
  }

  void removeChunk(SelectedChunk chunk) {
    reassignments.remove(computeKey(chunk));
  }

  boolean isReturnedBy(SelectedChunk chunk, long workerId) {
    Reassignment reassignment = reassignments.get(computeKey(chunk));
    return reassignment != null && reassignment.workerId() == workerId;
  }

  void removeExpired(long nowNanos) {
    while (!reassignments.isEmpty()
        && nowNanos - reassignments.firstEntry().getValue().timeNanos() >= TIMEOUT_NANOS) {
      reassignments.removeFirst();
    }
  }

  private static long computeKey(SelectedChunk chunk) {
    return ((long) chunk.shardId() << Integer.SIZE) | chunk.chunkIndex();
  }
}
