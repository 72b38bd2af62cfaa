package io.wimbrel.benchmarks.policy;

/** A model of Storj: a continuous scan of all records feeds a queue ordered by scanned health. */
final class FullScanModel implements RepairPolicy {
  private static final int SCAN_PERIOD_S = 10 * ChurnTrace.HOUR_S;

  private final SimulatedCluster cluster;
  private final BucketQueue queue;
  private final PeriodicScan scan;

  FullScanModel(SimulatedCluster cluster) {
    this.cluster = cluster;
    queue = new BucketQueue(cluster.getChunkCount());
    scan = new PeriodicScan(cluster.getChunkCount(), SCAN_PERIOD_S);
  }

  @Override
  public void advanceSecond() {
    scan.advanceSecond(index ->
        queue.setPriority(
            index,
            cluster.needsRepair(index) ? cluster.detected.getHealth(index) : BucketQueue.NONE));
  }

  @Override
  public int selectChunk() {
    return queue.pollFirst();
  }

  @Override
  public int getQueuedCount() {
    return queue.getSize();
  }

  @Override
  public long computeCacheBytes() {
    return 0;
  }

  @Override
  public long getScanReadCount() {
    return scan.getVisitCount();
  }
}
