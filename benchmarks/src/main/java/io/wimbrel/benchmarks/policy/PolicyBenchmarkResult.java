package io.wimbrel.benchmarks.policy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run per trace, detection mode, policy and seed.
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

  /**
   * Totals and peaks from the first outage on.
   *
   * @param timeToSafetyS from the last outage until no recoverable chunk has fewer than 20 live
   *     pieces, or null
   * @param unsafeChunkHours the integral over time of the number of such chunks
   * @param lostChunks chunks with fewer than 10 pieces even if every temporarily offline host
   *     returns
   * @param pieceTransfers a repair downloads 10 pieces and uploads those detected as lost
   * @param metadataReads two per repair, one per obsolete queue entry, and one per scanned chunk
   *     (full scan) or file (cached health). Host index reads are not counted.
   * @param peakStateBytes computed, not measured: 16 per queue entry, plus the cached health. Fixed
   *     buffers are omitted, and the FIFO and three-level models get a host index at no cost.
   * @param priorityInversions repairs started while a chunk with lower detected health waited
   * @param mismatchCount chunks whose simulated health differs from a final recount
   */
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
