package io.wimbrel.benchmarks.policy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run per trace, detection mode, policy and seed; docs/policy-comparison.md defines the keys.
 *
 * @param verified every recount matched, and Wimbrel always chose a least healthy chunk
 */
public record PolicyBenchmarkResult(
    PolicyBenchmarkOptions options, List<Run> runs, boolean verified) {
  /** One simulation. Its samples appear only in the plots. */
  public record Run(
      String trace,
      String detection,
      String policy,
      int detectionS,
      long seed,
      Metrics metrics,
      @JsonIgnore List<Sample> samples) {}

  /** Totals and peaks from the first outage on. */
  public record Metrics(
      @JsonInclude @Nullable Integer timeToSafetyS,
      double unsafeChunkHours,
      long lostChunks,
      long repairedChunks,
      long pieceTransfers,
      long metadataReads,
      int peakQueuedChunks,
      long peakStateBytes,
      long priorityInversions,
      long mismatchCount) {}

  /** The state timeS seconds after the first outage. */
  public record Sample(
      int timeS, int unsafeChunks, long lostChunks, long stateBytes, long metadataReads) {}
}
