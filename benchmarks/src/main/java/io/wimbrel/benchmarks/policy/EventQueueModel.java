package io.wimbrel.benchmarks.policy;

import static io.wimbrel.benchmarks.policy.SimulatedCluster.DATA_PIECES;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.TOTAL_PIECES;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntUnaryOperator;

/** A model that queues every chunk as soon as a detected host event makes it need repair. */
final class EventQueueModel extends ChunkQueueModel {

  private EventQueueModel(SimulatedCluster cluster, IntUnaryOperator priorityByHealth) {
    super(cluster, priorityByHealth);
  }

  static EventQueueModel createFifo(SimulatedCluster cluster) {
    return new EventQueueModel(cluster, _ -> 0);
  }

  /** Uses HDFS's levels for striped blocks: no spare piece, at most a third of them, and more. */
  static EventQueueModel createThreeLevels(SimulatedCluster cluster) {
    return new EventQueueModel(
        cluster,
        health -> {
          if (health == DATA_PIECES) {
            return 0;
          }
          return 3 * (health - DATA_PIECES) <= TOTAL_PIECES - DATA_PIECES ? 1 : 2;
        });
  }

  @Override
  public void updateHosts(IntList hostIds) {
    hostIds.forEach(hostId -> cluster.getHostChunks(hostId).forEach(this::updateChunk));
  }

  @Override
  public long computeCacheBytes() {
    return cluster.getChunkCount();
  }
}
