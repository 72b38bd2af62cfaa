package io.wimbrel.benchmarks.policy;

/** A model of Storj: a continuous scan of all records feeds a queue ordered by scanned health. */
final class FullScanModel extends ChunkQueueModel {
  private static final int SCAN_PERIOD_S = 10 * ChurnTrace.HOUR_S;

  private final PeriodicScan scan;

  FullScanModel(SimulatedCluster cluster) {
    super(cluster, health -> health);
    scan = new PeriodicScan(cluster.getChunkCount(), SCAN_PERIOD_S);
  }

  @Override
  public void advanceSecond() {
    scan.advanceSecond(this::updateChunk);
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
