package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.Impact;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Computes what would happen if hosts failed now. It changes nothing. */
public final class ImpactQuery {
  private static final int WORST_FILE_COUNT = 20;

  /**
   * The state after the failure.
   *
   * @param estimatedRepairBytes downloads and uploads for degradedChunks, at the mean chunk size
   */
  public record Result(
      @JsonUnwrapped HealthCertainty certainty,
      int hosts,
      long pieces,
      HealthHistogram healthHistogram,
      long unavailableChunks,
      long unsafeChunks,
      long degradedChunks,
      long estimatedRepairBytes,
      List<HealthQuery.Entry> worstFiles) {}

  private ImpactQuery() {}

  /** Computes the impact of losing hostIds and every host of domains. */
  public static Result computeImpact(
      ClusterAccess access, Collection<Integer> hostIds, Collection<FailureDomain> domains) {
    Set<Integer> selectedIds = HostQuery.selectHostIds(access, hostIds, domains);
    var request =
        ImpactRequest.newBuilder().addAllHostIds(selectedIds).setMaxFiles(WORST_FILE_COUNT);
    HealthCertainty certainty = HealthCertainty.fetchCertainty(access);
    List<Impact> impacts =
        access.callAllShards(
            ShardHealthServiceGrpc.getComputeImpactMethod(),
            shardId -> request.setShardId(shardId).build(),
            Duration.ofMinutes(2));
    ClusterConfig config = access.getConfig();
    var histogram =
        HealthHistogram.sumHistograms(
            impacts.stream().map(Impact::getHealthHistogramList).toList(), config.totalPieces());
    long storedBytes =
        access.fetchShardStatuses().stream().mapToLong(ShardStatus::getStoredBytes).sum();
    double meanPieceBytes = histogram.computeMeanPieceBytes(storedBytes, config);
    long transferredPieceCount =
        histogram.countDegradedChunks(config) * config.dataPieces()
            + histogram.countPiecesToRebuild(config);
    return new Result(
        certainty,
        selectedIds.size(),
        impacts.stream().mapToLong(Impact::getPieceCount).sum(),
        histogram,
        histogram.countUnavailableChunks(config),
        histogram.countUnsafeChunks(config),
        histogram.countDegradedChunks(config),
        Math.round(transferredPieceCount * meanPieceBytes),
        HealthQuery.mergeEntries(
            access.fetchSnapshot(),
            impacts.stream().flatMap(impact -> impact.getWorstFilesList().stream()),
            WORST_FILE_COUNT));
  }
}
