package io.wimbrel.benchmarks.policy;

import static io.wimbrel.benchmarks.policy.SimulatedCluster.CHUNKS_PER_FILE;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.FILES_PER_DIRECTORY;

import java.util.stream.IntStream;

/**
 * A model of siad: each directory's health is recomputed hourly, and an empty upload heap is
 * refilled with whole directories, worst cached health first.
 */
final class CachedHealthModel implements RepairPolicy {
  private static final int REFILL_SIZE = 250;
  private static final int CHUNKS_PER_DIRECTORY = CHUNKS_PER_FILE * FILES_PER_DIRECTORY;

  private final SimulatedCluster cluster;
  private final BucketQueue directoryHeap;
  private final BucketQueue uploadHeap;
  private final PeriodicScan scan;
  private long readCount;

  CachedHealthModel(SimulatedCluster cluster) {
    this.cluster = cluster;
    directoryHeap = new BucketQueue(cluster.getDirectoryCount());
    uploadHeap = new BucketQueue(cluster.getChunkCount());
    scan = new PeriodicScan(cluster.getDirectoryCount(), ChurnTrace.HOUR_S);
  }

  @Override
  public void advanceSecond() {
    scan.advanceSecond(index ->
        directoryHeap.setPriority(
            index,
            readDegradedChunks(index)
                .map(cluster.detected::getHealth)
                .min()
                .orElse(BucketQueue.NONE)));
  }

  @Override
  public int selectChunk() {
    if (uploadHeap.getSize() == 0) {
      while (uploadHeap.getSize() < REFILL_SIZE && directoryHeap.getSize() > 0) {
        readDegradedChunks(directoryHeap.pollFirst())
            .forEach(index -> uploadHeap.setPriority(index, cluster.detected.getHealth(index)));
      }
    }
    return uploadHeap.pollFirst();
  }

  @Override
  public int getQueuedCount() {
    return uploadHeap.getSize();
  }

  @Override
  public long computeCacheBytes() {
    return WimbrelPolicy.DIRECTORY_BYTES * cluster.getDirectoryCount();
  }

  @Override
  public long getScanReadCount() {
    return readCount;
  }

  /** Returns the directory's chunks that need repair, at one read per file. */
  private IntStream readDegradedChunks(int directoryIndex) {
    int start = directoryIndex * CHUNKS_PER_DIRECTORY;
    int end = Math.min(start + CHUNKS_PER_DIRECTORY, cluster.getChunkCount());
    readCount += Math.ceilDiv(end - start, CHUNKS_PER_FILE);
    return IntStream.range(start, end).filter(cluster::needsRepair);
  }
}
