package io.wimbrel.benchmarks.repair;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rates of the last round, and every round. The first round includes JIT compilation.
 *
 * @param verified every rebuilt piece decoded to the original content, and fsck found no mismatch
 * @param restartRound an additional round, with the workers restarted before each pass
 */
public record RepairBenchmarkResult(
    double rebuiltMibPerS,
    double chunksPerS,
    @JsonProperty("cpu_s_per_rebuilt_gib") double cpuSPerRebuiltGib,
    double cpuRatioToRoofline,
    RepairRoofline.Result roofline,
    boolean verified,
    RepairBenchmarkOptions options,
    List<Round> rounds,
    @Nullable Round restartRound) {
  /** The totals of a round's passes, each from resuming repair until the last commit. */
  public record Round(
      double durationS,
      double chunksPerS,
      double cpuMsPerChunk,
      Map<String, Double> cpuMsPerChunkByRole,
      @JsonProperty("chunks_per_s_by_pass") List<Double> chunksPerSByPass,
      List<Long> lastPassChunksBySecond) {}

  static RepairBenchmarkResult summarizeRounds(
      RepairBenchmarkOptions options,
      List<Round> rounds,
      @Nullable Round restartRound,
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
        rounds,
        restartRound);
  }
}
