package io.wimbrel.benchmarks.repair;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * The rates of the last round, and every round. The first round includes JIT compilation.
 *
 * @param verified every rebuilt piece decoded to the original content, and fsck found no mismatch
 */
public record RepairBenchmarkResult(
    double rebuiltMibPerS,
    double chunksPerS,
    @JsonProperty("cpu_s_per_rebuilt_gib") double cpuSPerRebuiltGib,
    double cpuRatioToRoofline,
    RepairRoofline.Result roofline,
    boolean verified,
    RepairBenchmarkOptions options,
    List<Round> rounds) {
  /** The totals of a round's passes, each from resuming repair until the last commit. */
  public record Round(
      double durationS,
      double chunksPerS,
      double cpuMsPerChunk,
      Map<String, Double> cpuMsPerChunkByRole,
      List<Double> chunksPerSByPass) {}

  static RepairBenchmarkResult summarizeRounds(
      RepairBenchmarkOptions options,
      List<Round> rounds,
      RepairRoofline.Result roofline,
      boolean verified) {
    Round last = rounds.getLast();

    return new RepairBenchmarkResult(
        last.chunksPerS() * options.getRebuiltMibPerChunk(),
        last.chunksPerS(),
        options.toCpuSPerRebuiltGib(last.cpuMsPerChunk()),
        last.cpuMsPerChunk() / roofline.cpuMsPerChunk(),
        roofline,
        verified,
        options,
        rounds);
  }
}
