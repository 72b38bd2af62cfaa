package io.wimbrel.testkit.checker;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one outage went. Times count from the outage, and are null for a state that the
 * run did not reach.
 *
 * @param limitS 3 s, plus one download of each chunk at risk over the sum of the surviving links
 * @param planLimitS a lower bound on the time to safety for the placement, links and codes at the
 *     outage; see {@link OutageLimits}. Both limits are null if no link is limited.
 * @param chunkSecondsAtRisk until safety
 * @param fullHealth the first time at which nothing needs repair
 * @param usage means until 90% of the chunks were safe, and series until all were
 */
public record OutageReport(
    double atS,
    long chunksAtRisk,
    @Nullable Double limitS,
    @Nullable Double planLimitS,
    double chunkSecondsAtRisk,
    @Nullable Milestone safety,
    @Nullable Milestone fullHealth,
    Chunks chunks,
    Usage usage) {

  /**
   * The work of the whole cluster from the outage until timeS.
   *
   * @param downloadedBytes what the hosts sent, to workers and gateways
   * @param builtPieces committed by repairs
   */
  public record Milestone(
      double timeS, long downloadedBytes, long uploadedBytes, long builtPieces) {}

  /**
   * The chunks that were at risk between the outage and safety, except those that were deleted or
   * became unrecoverable first.
   *
   * @param phases the times at which they were known to be at risk, granted, had a first piece
   *     stored, and were safe; the time from grant to first piece; and the time at which each
   *     worker's last chunk was safe
   * @param percentSeries for the first four phases, the chunks that had reached it, at the step of
   *     the usage
   * @param countsByBuiltPieces by the number of pieces that were committed until the chunk was safe
   * @param tailCauses the last 10% of the chunks, by the cause of {@link LateChunk}
   */
  public record Chunks(
      Map<String, Percentiles> phases,
      Map<String, List<Double>> percentSeries,
      Map<Integer, Long> countsByBuiltPieces,
      Map<String, Long> tailCauses,
      List<LateChunk> last) {}

  /** Of the count chunks that passed through a phase. */
  public record Percentiles(
      int count, @Nullable Double p50S, @Nullable Double p90S, @Nullable Double lastS) {}

  /**
   * One of the chunks that became safe last.
   *
   * @param health when it came to be at risk
   * @param cause the step whose duration exceeded that of the median chunk the most: "later_fault"
   *     (until it was last at risk), "detection", "queue" (until the first grant), "retry" (until
   *     the last grant), "first_piece" (download and first upload), or "commit" (further uploads
   *     too)
   */
  public record LateChunk(
      int shardId,
      String chunkId,
      int health,
      String cause,
      @Nullable Double knownS,
      @Nullable Double grantedS,
      @Nullable Double storedS,
      @Nullable Double safeS,
      int grantCount,
      String worker) {}
}
