package io.wimbrel.benchmarks.returns;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Simulates each variant on the same host events. */
public final class ReturnBenchmark {
  private static final String HEADER = "%-16s %-23s %-14s %9s %9s %7s %10s %11s %10s %5s%n";
  private static final String ROW = "%-16s %-23s %-14s %9d %9.1f %7.1f %10.0f %11.0f %10.2f %5d%n";

  public record Variant(
      ReturnTrace trace, ReturnPolicy policy, PlacementModel placement, int threshold) {}

  /**
   * Means over time. The outage is of 400 of 5,000 hosts, at a random moment.
   *
   * @param storedPieces per chunk, on online hosts, with 7 days of trash
   * @param chunksAtRisk of 300 million, below 20 live pieces after an outage of random hosts
   * @param providerChunksAtRisk the same for whole providers; sampled, so 0 means rare
   * @param timeToSafetyS the transfers that fully repair chunksAtRisk, divided by the bandwidth
   * @param missingDataFraction of the data pieces, those that are not live
   * @param fastHostFraction of the recorded pieces, those on the faster half of the hosts
   * @param peakProviderLoad the highest pieces per host of a provider, divided by the mean
   */
  public record SteadyState(
      double storedPieces,
      double chunksAtRisk,
      double providerChunksAtRisk,
      double timeToSafetyS,
      double missingDataFraction,
      double fastHostFraction,
      double peakProviderLoad) {}

  public record Run(
      Variant variant,
      double transfersPerChunkDay,
      SteadyState steadyState,
      long lostChunks,
      long mismatchCount) {}

  public record Result(ReturnBenchmarkOptions options, List<Run> runs, boolean verified) {}

  private ReturnBenchmark() {}

  /** Runs one simulation per core at a time. */
  public static Result runBenchmark(ReturnBenchmarkOptions options) {
    List<Run> runs =
        listVariants(options).parallelStream()
            .map(variant -> new ReturnSimulation(options, variant).runSimulation())
            .toList();
    return new Result(options, runs, runs.stream().allMatch(run -> run.mismatchCount() == 0));
  }

  public static String formatTable(Result result) {
    var table =
        new StringBuilder(
            HEADER.formatted(
                "Trace",
                "Policy",
                "Placement",
                "Threshold",
                "Transfers",
                "Stored",
                "At risk",
                "By provider",
                "Safety (s)",
                "Lost"));
    for (Run run : result.runs()) {
      table.append(
          ROW.formatted(
                  run.variant().trace(),
                  run.variant().policy(),
                  run.variant().placement(),
                  run.variant().threshold(),
                  run.transfersPerChunkDay(),
                  run.steadyState().storedPieces(),
                  run.steadyState().chunksAtRisk(),
                  run.steadyState().providerChunksAtRisk(),
                  run.steadyState().timeToSafetyS(),
                  run.lostChunks())
              .toLowerCase(Locale.ROOT));
    }
    return table.append("Verified: ").append(result.verified()).toString();
  }

  private static List<Variant> listVariants(ReturnBenchmarkOptions options) {
    var variants = new ArrayList<Variant>();
    for (ReturnTrace trace : options.traces()) {
      for (ReturnPolicy policy : options.policies()) {
        for (PlacementModel placement : options.placements()) {
          for (int threshold : options.thresholds()) {
            variants.add(new Variant(trace, policy, placement, threshold));
          }
        }
      }
    }
    return variants;
  }
}
