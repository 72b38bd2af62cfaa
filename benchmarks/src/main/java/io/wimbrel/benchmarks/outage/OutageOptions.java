package io.wimbrel.benchmarks.outage;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.v1.ChunkCode;

/**
 * A cluster with the reference links, and its outage.
 *
 * @param sampleChunks the chunks that are simulated. Each stands for chunks / sampleChunks, so a
 *     simulated second stands for as many seconds.
 * @param linkFraction the part of each link that repair can use
 * @param returnFraction of the hosts that churn takes; those of the outage never return
 * @param earlierAbsences churn also preceded the outage, so some absent hosts are about to return
 */
public record OutageOptions(
    int hosts,
    int offlineHosts,
    long chunks,
    int sampleChunks,
    int pieceBytes,
    ChunkCode code,
    double linkFraction,
    double churnPercentPerHour,
    double returnFraction,
    boolean earlierAbsences,
    double maxHours,
    long seed) {
  public OutageOptions {
    checkRange("--hosts", hosts, 100, 10_000);
    checkRange("--offline-hosts", offlineHosts, 1, hosts - 60);
    checkRange("--sample-chunks", sampleChunks, 1000, 30_000_000);
    checkRange("--chunks", chunks, sampleChunks, 100_000_000_000L);
    checkRange("--piece-bytes", pieceBytes, 64 << 10, 8 << 20);
    checkRange("--link-fraction", linkFraction, 0.01, 100);
    checkRange("--churn-percent-per-hour", churnPercentPerHour, 0, 20);
    checkRange("--return-fraction", returnFraction, 0, 1);
    checkRange("--max-hours", maxHours, 0.01, 100);
  }

  /** Returns the seconds of the full cluster for which one simulated second stands. */
  double getScale() {
    return (double) chunks / sampleChunks;
  }
}
