package io.wimbrel.benchmarks.policy;

import it.unimi.dsi.fastutil.ints.IntList;

/** Decides the order of repairs from the detected state of a {@link SimulatedCluster}. */
interface RepairPolicy extends AutoCloseable {
  /** Receives the hosts whose detected state has just changed. */
  default void updateHosts(IntList hostIds) {}

  /** Runs one second of periodic work. */
  default void advanceSecond() {}

  /** Removes and returns the next chunk to repair, or {@link BucketQueue#NONE}. */
  int selectChunk();

  /** Receives the end of an attempt on a selected chunk, successful or not. */
  default void finishAttempt(int chunkIndex, int[] previousHostIds) {}

  int getQueuedCount();

  /** Returns the computed size of the cached health, without the queue. */
  long computeCacheBytes();

  /** Returns the records read so far to find chunks, without the reads of the repairs. */
  default long getScanReadCount() {
    return 0;
  }

  @Override
  default void close() {}
}
