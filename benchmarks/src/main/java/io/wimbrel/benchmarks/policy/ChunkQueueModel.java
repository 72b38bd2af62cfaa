package io.wimbrel.benchmarks.policy;

import java.util.function.IntUnaryOperator;

/** A model that keeps every degraded chunk that it has found in one unbounded queue. */
abstract class ChunkQueueModel implements RepairPolicy {
  final SimulatedCluster cluster;
  private final IntUnaryOperator priorityByHealth;
  private final BucketQueue queue;

  ChunkQueueModel(SimulatedCluster cluster, IntUnaryOperator priorityByHealth) {
    this.cluster = cluster;
    this.priorityByHealth = priorityByHealth;
    queue = new BucketQueue(cluster.getChunkCount());
  }

  @Override
  public int selectChunk() {
    return queue.pollFirst();
  }

  @Override
  public int getQueuedCount() {
    return queue.getSize();
  }

  /** Queues, moves or removes the chunk according to its detected health. */
  void updateChunk(int chunkIndex) {
    queue.setPriority(
        chunkIndex,
        cluster.needsRepair(chunkIndex)
            ? priorityByHealth.applyAsInt(cluster.detected.getHealth(chunkIndex))
            : BucketQueue.NONE);
  }
}
