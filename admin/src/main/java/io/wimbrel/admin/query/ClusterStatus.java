package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer to "is data at risk, and when will it be safe?".
 *
 * @param complete false when a shard did not answer, so that the counts omit its chunks
 * @param surplusPieces live pieces that chunks have beyond total_pieces
 * @param unsafeChunks recoverable chunks with fewer than min_upload_pieces live pieces
 * @param degradedChunks recoverable chunks at or below the repair threshold
 * @param unavailableChunks chunks with fewer than data_pieces live pieces, and undecodable ones
 * @param repairedChunks completed repairs
 * @param repairCommits those, their earlier stages, and adoptions
 * @param estimatedTimeToSafetyS null when health is unknown, no repair is progressing, only
 *     unavailable chunks remain, or safetyUnreachable
 * @param safetyUnreachable at the current rates, churn puts chunks at risk faster than repair makes
 *     them safe
 * @param metadataReadsByPurpose reads of the shards' leaders, up to each shard's last write
 */
public record ClusterStatus(
    Safety safety,
    @JsonUnwrapped HealthCertainty certainty,
    boolean complete,
    HealthHistogram healthHistogram,
    @Nullable Integer worstHealth,
    long files,
    long storedBytes,
    long surplusPieces,
    long unsafeChunks,
    long degradedChunks,
    long queuedChunks,
    long startedChunks,
    long blockedChunks,
    long unavailableChunks,
    SpreadStatus spread,
    long repairedChunks,
    long repairCommits,
    double repairsPerS,
    @JsonUnwrapped RepairLoad load,
    @Nullable Double estimatedTimeToSafetyS,
    boolean safetyUnreachable,
    long hostsOnline,
    long hostsOffline,
    Map<HostQuery.Condition, Long> hostsByCondition,
    int workers,
    boolean repairPaused,
    @Nullable Integer repairPausedAboveHealth,
    long repairLimitBytesPerS,
    Map<String, Long> metadataReadsByPurpose,
    List<ActiveAlert> alerts) {

  /** The headline. UNKNOWN takes precedence, because the counts may then be wrong. */
  public enum Safety {
    SAFE,
    AT_RISK,
    UNAVAILABLE,
    UNKNOWN;

    static Safety classifyCounts(
        HealthCertainty certainty, long unavailableCount, long unsafeCount) {
      if (!certainty.isHealthKnown()) {
        return UNKNOWN;
      } else if (unavailableCount > 0) {
        return UNAVAILABLE;
      }
      return unsafeCount > 0 ? AT_RISK : SAFE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A condition that needs an operator; name is a section of the runbook. */
  public record ActiveAlert(String name, String message, String runbook) {}
}
