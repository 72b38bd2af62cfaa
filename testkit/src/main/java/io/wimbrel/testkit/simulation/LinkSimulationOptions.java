package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.config.Ranges;

/**
 * An outage over simulated wide-area links.
 *
 * @param initialHealth the live pieces of every chunk before the outage
 * @param secondOfflineHosts further hosts that vanish 15 s later; the figures then refer to that
 *     outage
 * @param linkScale multiplies the hosts' rates of 50, 20 and 8 Mbit/s
 * @param workerMbit the rate of each worker's link; 0 is unlimited
 * @param readsPerS client reads of one chunk each
 */
public record LinkSimulationOptions(
    long seed,
    int hosts,
    int workers,
    int chunks,
    int initialHealth,
    int offlineHosts,
    int secondOfflineHosts,
    double linkScale,
    double workerMbit,
    double readsPerS,
    Ablation ablation,
    ErasureCodeName code) {
  public LinkSimulationOptions {
    Ranges.checkRange("hosts", hosts, 42, 100_000);
    Ranges.checkRange("workers", workers, 1, 10_000);
    Ranges.checkRange("chunks", chunks, 1, 10_000_000);
    Ranges.checkRange("initial-health", initialHealth, 26, 30);
    Ranges.checkRange("offline-hosts", offlineHosts, 1, hosts - 41);
    Ranges.checkRange("second-offline-hosts", secondOfflineHosts, 0, hosts - 41 - offlineHosts);
    Ranges.checkRange("link-scale", linkScale, 0.005, 1000);
    Ranges.checkRange("worker-mbit", workerMbit, 0, 1e6);
    Ranges.checkRange("reads-per-s", readsPerS, 0, 1e5);
  }
}
