package io.wimbrel.benchmarks.scheduler;

import static io.wimbrel.protocol.config.Ranges.checkRange;

/**
 * The local cluster and workload of the control-plane benchmark.
 *
 * @param offlineHosts 0 for a loaded backlog; otherwise the size of an outage in the steady state
 * @param workerSlots the most concurrent repairs of one worker
 */
public record SchedulerBenchmarkOptions(
    int chunks,
    int hosts,
    int offlineHosts,
    int shards,
    int metadataNodes,
    int metadataReplicas,
    int workers,
    int workerProcesses,
    int workerSlots,
    long seed) {
  private static final int MIN_ONLINE_HOSTS = 40;

  public SchedulerBenchmarkOptions {
    SyntheticLoader.checkChunkCount(chunks, 1);
    checkRange("--hosts", hosts, MIN_ONLINE_HOSTS, 10_000);
    checkRange("--offline-hosts", offlineHosts, 0, hosts - MIN_ONLINE_HOSTS);
    checkRange("--shards", shards, 1, 64);
    checkRange("--metadata-nodes", metadataNodes, 1, 16);
    checkRange("--worker-processes", workerProcesses, 1, 16);
    checkRange("--workers", workers, workerProcesses, 2000);
    checkRange("--worker-slots", workerSlots, 1, 2000);
    if (workers % workerProcesses != 0) {
      throw new IllegalArgumentException(
          "--workers must be a multiple of --worker-processes (%d), but was %d"
              .formatted(workerProcesses, workers));
    }
  }
}
