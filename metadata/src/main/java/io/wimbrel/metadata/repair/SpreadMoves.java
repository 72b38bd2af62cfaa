package io.wimbrel.metadata.repair;

import io.wimbrel.health.RepairSchedule;
import io.wimbrel.metadata.balance.MoveSelector;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.SpreadRules;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.time.Duration;
import java.util.List;

/**
 * Selects the pieces that move to a less used failure domain or for rebalancing, and postpones the
 * moves that fail. A chunk whose pieces cannot move is not waiting, so it holds no worker's slot
 * and blocks no other chunk.
 */
final class SpreadMoves {
  /**
   * Each failure has cost a record read. Beyond this many, plus one for every two commits, all
   * moves are postponed: some hosts fail writes although their status accepts pieces.
   */
  static final int MAX_FAILURE_COUNT = 100;

  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMinutes(16).toNanos();

  private final ClusterConfig config;
  private long failureCount;
  private long commitCount;
  private long firstFailureNanos;

  /** The last failure was that of a requested move, and no repair has committed since. */
  private boolean rebalancingFailed;

  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

  SpreadMoves(ClusterConfig config) {
    this.config = config;
  }

  /** What the hosts allow, as of one host event. */
  record Limits(DomainCaps caps, List<DomainLevel> requiredLevels) {
    static Limits fromHosts(ClusterConfig config, HostStatusTable hosts) {
      SpreadPolicy policy = hosts.getSpreadPolicy(CapSteps.fromConfig(config));

      return new Limits(
          policy.getAttainableCaps().removeIneffectiveCaps(config.totalPieces()),
          policy.listRequiredLevels());
    }
  }

  /**
   * Returns the pieces beyond the caps, or else those of requestedMask. A chunk at risk moves none,
   * which would delay its repair.
   */
  static long selectPieces(
      ClusterConfig config,
      HostStatusTable hosts,
      ChunkRecord record,
      Limits limits,
      long requestedMask) {
    int health = hosts.computeHealth(record);
    if (health < Math.min(config.minUploadPieces(), config.repairThreshold() + 1)) {
      return 0;
    }
    var rules = new SpreadRules(hosts, config);
    long excessMask = rules.selectExcessPieces(record, limits.caps());
    if (excessMask != 0 || requestedMask == 0 || health <= config.repairThreshold()) {
      return excessMask;
    }
    DomainCounts holders = rules.countKeptPieces(record);
    boolean dependent =
        limits.requiredLevels().stream()
            .anyMatch(level -> !holders.isSurvivable(level, config.dataPieces()));
    return dependent || MoveSelector.isMovable(config, health) ? requestedMask : 0;
  }

  /**
   * Returns the pieces whose indexes a repair reuses although their hosts may return. As a surplus
   * in a large domain, they would delay the repair of the few pieces outside it.
   */
  static long selectDisplacedPieces(
      ClusterConfig config, HostStatusTable hosts, ChunkRecord record, Limits limits) {
    int marginCap = CapSteps.fromConfig(config).getMarginCap();
    long pieceMask = 0;
    for (DomainLevel level : limits.requiredLevels()) {
      int cap = limits.caps().getCap(level);
      if (cap > config.totalPieces() - config.minUploadPieces() && cap <= marginCap) {
        pieceMask |=
            new SpreadRules(hosts, config).selectDisplacedPieces(record, level, cap, marginCap);
      }
    }
    return pieceMask;
  }

  /**
   * Postpones the failed repair of a chunk that only has pieces to move, and returns whether it
   * did.
   *
   * @param record the record that the repair used
   */
  boolean tryPostponeMove(
      RepairSchedule health,
      HostStatusTable hosts,
      int chunkIndex,
      ChunkRecord record,
      long nowNanos) {
    if (!health.needsRepair(chunkIndex)
        || health.getChunkHealth(chunkIndex) <= config.repairThreshold()
        || hosts.computeDrainingMask(record) != 0
        || !health.postponeMove(chunkIndex)) {
      return false;
    }
    rebalancingFailed = !health.isMisplaced(chunkIndex);
    if (failureCount++ == 0) {
      firstFailureNanos = nowNanos;
      commitCount = 0;
    }
    if (failureCount > MAX_FAILURE_COUNT + commitCount / 2) {
      health.postponeAllMoves();
    }
    return true;
  }

  void recordCommit() {
    commitCount++;
    rebalancingFailed = false;
  }

  /** Resumes the postponed moves when the retry delay has passed. */
  void refreshState(RepairSchedule health, long nowNanos) {
    if (failureCount > 0 && nowNanos - firstFailureNanos >= retryDelayNanos) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
      resumeMoves(health);
    } else if (retryDelayNanos > MIN_RETRY_DELAY_NANOS
        && !rebalancingFailed
        && health.countMisplacedChunks() == 0) {
      retryDelayNanos = MIN_RETRY_DELAY_NANOS;
    }
  }

  void resumeMoves(RepairSchedule health) {
    failureCount = 0;
    health.resumeMoves();
  }
}
