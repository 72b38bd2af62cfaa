package io.wimbrel.testkit.checker;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of report.json that derive from the history. Times end with the timed run, and are
 * null for a state that is not reached by then.
 *
 * @param violations all of them, up to 100,000 of each kind
 * @param timeToSafetyS for each hosts_offline event, from its injection until no recoverable chunk
 *     has an actual health below min_upload_pieces
 * @param usage of the whole run; without an outage, its means end when the backlog has drained
 * @param chunkSecondsAtRisk the time below that health, summed over the recoverable chunks
 * @param runningHostsMarkedOffline hosts marked offline without a fault in the preceding 10 s
 * @param detectionS the longest time from an outage until every shard has committed all of it
 * @param drainS the longest time from an outage until nothing needs repair, by recorded or actual
 *     health
 * @param maxInversionS the longest that a less healthy waiting chunk had been known at a start
 * @param repairP99S from grant to commit
 * @param metadataReads store reads by purpose, over all replicas
 * @param chunksByCode at the end
 * @param repairedChunks committed repairs, partial ones included
 * @param repairCommits the stages of those repairs
 * @param lostChunks unrecoverableChunks, except those that an event of the scenario file itself
 *     took below data_pieces
 * @param repairBytes committed replacement pieces times piece_bytes
 * @param undetectedBadPieces missing or corrupt pieces on online hosts that are still recorded as
 *     live at the end
 */
public record CheckResult(
    boolean passed,
    Map<String, Counts> guarantees,
    Map<String, Counts> conditions,
    List<String> violations,
    List<@Nullable Double> timeToSafetyS,
    List<OutageReport> outages,
    Usage usage,
    double chunkSecondsAtRisk,
    int runningHostsMarkedOffline,
    Restores restores,
    Traffic traffic,
    @Nullable Double detectionS,
    @Nullable Double drainS,
    double maxInversionS,
    String maxInversion,
    int maxStartedChunks,
    @Nullable Double repairP99S,
    int maxQueuedChunks,
    double metadataReadsPerRepair,
    Map<String, Long> metadataReads,
    Map<String, Long> chunksByCode,
    long repairedChunks,
    long repairCommits,
    long lostChunks,
    long unrecoverableChunks,
    long repairBytes,
    long undetectedBadPieces,
    double maxStallS,
    Map<String, Long> grantOutcomes,
    List<CommitGap> commitGaps,
    List<StaleHealth> staleHealth,
    SteadyState steadyState,
    long eventCount,
    LostLogs lostLogs,
    Series series) {
  /**
   * The processes whose machines were lost, and what could not be checked without their last
   * events.
   */
  public record LostLogs(List<String> processes, long uncheckedPieces, long uncheckedGrants) {}

  /** How often a rule was evaluated, and how often it was violated. */
  public record Counts(long checked, long violations) {}

  /** Percentiles of the duration of count requests, failed ones included. */
  public record Latency(long count, double p50S, double p95S, double p99S) {}

  /** The clients' reads. An aborted download failed after its first byte. */
  public record Restores(
      @Nullable Latency beforeOutage,
      @Nullable Latency duringRepair,
      @Nullable Latency whileAtRisk,
      long abortedDownloads,
      long abortedDownloadsWithoutFault) {}

  /**
   * Bytes on the hosts' sockets, and beside them what the nodes' own metrics counted.
   *
   * @param movedBytes TCP payload by the kernel's counters, except for about the last second of a
   *     closed connection
   * @param wastedBytes the excess over what {@link TrafficTotals} requires. It includes protocol
   *     overhead and repairs that the end of the run interrupts; reads that share a download lower
   *     it.
   */
  public record Traffic(
      long movedBytes, long wastedBytes, long countedBytes, long countedUnusedBytes) {}

  /** The longest interval without a repair commit after a process fault; null without a backlog. */
  public record CommitGap(
      String action, List<String> processes, double atS, @Nullable Double maxGapS) {}

  /**
   * The repair of the chunk whose holders an outage selected. Delays count from the commit that
   * made it the least healthy waiting chunk. It does not affect passed.
   *
   * @param result "met" requires a start within 2 s, safety within 10 s, at most 2,000 started
   *     chunks, and more than half of the initial backlog still waiting. It is "inconclusive" if
   *     the chunk started before that commit, the backlog had drained, or too few hosts accepted
   *     pieces, and otherwise "missed".
   */
  public record StaleHealth(
      String result,
      int livePieces,
      @Nullable Double startDelayS,
      @Nullable Double safetyDelayS,
      long waitingChunksAtOutage,
      long waitingChunksAtSafety) {}

  /**
   * Cost and risk in the second half of the time before the last outage.
   *
   * @param pieceTransfers piece writes, plus data_pieces for each begun repair
   * @param storedPieces at the end, on hosts that answer then or later; includes trash
   * @param atRiskFraction the expected fraction of chunks below min_upload_pieces if a random 8% of
   *     the hosts vanish
   * @param peakChunksAtRisk the most recoverable chunks below it after the last outage
   */
  public record SteadyState(
      long pieceTransfers, long storedPieces, double atRiskFraction, long peakChunksAtRisk) {}

  /** The time series of report.html. Times count from the end of loading. */
  public record Series(List<HealthSample> health, List<StartCount> starts) {}

  /** Chunk counts by actual health. */
  public record HealthSample(double timeS, List<Long> histogram) {}

  /** The number of chunks of one health that started in one sampling interval. */
  public record StartCount(double timeS, int health, int count) {}
}
