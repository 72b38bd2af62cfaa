package io.wimbrel.benchmarks.returns;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.config.ErasureCodeName;
import java.util.List;

/**
 * Every combination of trace, policy, placement and threshold is one simulation.
 *
 * @param bandwidth piece downloads and uploads per hour, divided by the chunk count
 * @param warmupDays simulated time that is not measured
 */
public record ReturnBenchmarkOptions(
    List<ReturnTrace> traces,
    List<ReturnPolicy> policies,
    List<PlacementModel> placements,
    List<Integer> thresholds,
    ErasureCodeName code,
    int chunks,
    double bandwidth,
    int warmupDays,
    int days,
    long seed) {
  public ReturnBenchmarkOptions {
    for (int threshold : thresholds) {
      checkRange(
          "--thresholds",
          threshold,
          ChunkPopulation.SCHEME.dataPieces(),
          ChunkPopulation.SCHEME.totalPieces() - 1);
    }
    checkRange("--chunks", chunks, 1, 10_000_000);
    checkRange("--bandwidth", bandwidth, 0.001, 1000.0);
    checkRange("--warmup-days", warmupDays, 0, 365);
    checkRange("--days", days, 1, 365);
  }
}
