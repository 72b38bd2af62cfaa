package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostLinkRates;
import io.wimbrel.protocol.v1.RepairFlow;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import java.util.Objects;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Computes which churn a cluster sustains, and what a given churn needs. */
public final class ChurnQuery {
  private static final double BYTES_PER_MBIT = 1e6 / 8;
  private static final double BYTES_PER_TB = 1e12;
  private static final double PERCENT_PER_HOUR = 0.01 / 3600;

  /** Figures that replace the cluster's own. Each may be null. */
  public record Assumptions(
      @Nullable Integer hosts,
      @Nullable Double dataTb,
      @Nullable Double uplinkMbit,
      @Nullable Double downlinkMbit,
      @Nullable Double churnPercentPerHour) {
    public Assumptions {
      checkRange("--hosts", Objects.requireNonNullElse(hosts, 1), 1, 1_000_000);
      checkRange("--data-tb", Objects.requireNonNullElse(dataTb, 1), 1e-6, 1e6);
      checkRange("--uplink-mbit", Objects.requireNonNullElse(uplinkMbit, 1), 0.001, 1e6);
      checkRange("--downlink-mbit", Objects.requireNonNullElse(downlinkMbit, 1), 0.001, 1e6);
      checkRange(
          "--churn-percent-per-hour", Objects.requireNonNullElse(churnPercentPerHour, 0), 0, 1e5);
    }
  }

  /**
   * Churn is the percentage of hosts that leave per hour and never return. Link rates are means per
   * host, and the required rates belong to churnPercentPerHour.
   *
   * @param uplinkMbit 0 if it is unknown, as is downlinkMbit
   * @param maxChurnPercentPerHour the most at which the links and the repair limit keep chunks
   *     above repair_threshold; null without chunks, or if none of these is known
   */
  public record Result(
      long hosts,
      long chunks,
      int repairThreshold,
      long downloadBytesPerRepair,
      long uploadBytesPerRepair,
      double uplinkMbit,
      double downlinkMbit,
      @Nullable Double maxChurnPercentPerHour,
      double churnPercentPerHour,
      double repairsPerS,
      double requiredUplinkMbit,
      double requiredDownlinkMbit,
      double requiredWorkerMbit) {}

  private record Cluster(
      long hostCount, long chunkCount, long dataBytes, long limitBytesPerS, RepairFlow flow) {}

  private ChurnQuery() {}

  public static Result fetchResult(ClusterAccess access, Assumptions assumptions) {
    var schedulerCall =
        access.startSchedulerCall(
            access.fetchSnapshot().getLease(),
            SchedulerServiceGrpc.getGetSchedulerStatusMethod(),
            Empty.getDefaultInstance());
    ClusterStatus status = StatusQuery.fetchStatus(access);
    if (!status.complete()) {
      throw new IllegalStateException(
          "the chunks cannot be counted: " + status.certainty().formatReasons());
    }
    ClusterConfig config = access.getConfig();
    return computeResult(
        config,
        new Cluster(
            status.hostsOnline(),
            status.healthHistogram().countChunks(0, config.totalPieces()),
            status.storedBytes(),
            status.repairLimitBytesPerS(),
            Rpcs.await(schedulerCall).getFlow()),
        assumptions);
  }

  /** Plans a cluster that does not exist yet. */
  public static Result planCluster(ClusterConfig config, Assumptions assumptions) {
    if (assumptions.hosts() == null || assumptions.dataTb() == null) {
      throw new IllegalArgumentException(
          "without --config or WIMBREL_CONFIG, --hosts and --data-tb are required");
    }
    return computeResult(
        config, new Cluster(0, 0, 0, 0, RepairFlow.getDefaultInstance()), assumptions);
  }

  private static Result computeResult(
      ClusterConfig config, Cluster cluster, Assumptions assumptions) {
    double chunkBytes =
        cluster.chunkCount() == 0
            ? (double) config.dataPieces() * config.pieceBytes()
            : (double) cluster.dataBytes() / cluster.chunkCount();
    var model = new RepairModel(config, chunkBytes / config.dataPieces());
    long hostCount = assumptions.hosts() == null ? cluster.hostCount() : assumptions.hosts();
    long chunkCount =
        assumptions.dataTb() == null
            ? cluster.chunkCount()
            : (long) Math.ceil(assumptions.dataTb() * BYTES_PER_TB / chunkBytes);
    HostLinkRates.Builder links = cluster.flow().getHostLinks().toBuilder();
    if (assumptions.uplinkMbit() != null) {
      links.setUplinkBytesPerS((long) (assumptions.uplinkMbit() * BYTES_PER_MBIT));
    }
    if (assumptions.downlinkMbit() != null) {
      links.setDownlinkBytesPerS((long) (assumptions.downlinkMbit() * BYTES_PER_MBIT));
    }
    double churn = 0;
    if (assumptions.churnPercentPerHour() != null) {
      churn = assumptions.churnPercentPerHour();
    } else if (cluster.chunkCount() > 0) {
      churn =
          cluster.flow().getChurnPiecesPerS()
              / model.getPieceCount()
              / model.computeRepairsPerS(cluster.chunkCount(), PERCENT_PER_HOUR);
    }
    double repairsPerPercent = model.computeRepairsPerS(chunkCount, PERCENT_PER_HOUR);
    double repairsPerS = churn * repairsPerPercent;
    OptionalDouble maxRate =
        model.computeMaxRepairsPerS(hostCount, links.build(), cluster.limitBytesPerS());
    HostLinkRates required = model.computeRequiredLinks(hostCount, repairsPerS);
    return new Result(
        hostCount,
        chunkCount,
        config.repairThreshold(),
        model.getDownloadBytes(),
        model.getUploadBytes(),
        links.getUplinkBytesPerS() / BYTES_PER_MBIT,
        links.getDownlinkBytesPerS() / BYTES_PER_MBIT,
        maxRate.isPresent() && chunkCount > 0 ? maxRate.getAsDouble() / repairsPerPercent : null,
        churn,
        repairsPerS,
        required.getUplinkBytesPerS() / BYTES_PER_MBIT,
        required.getDownlinkBytesPerS() / BYTES_PER_MBIT,
        repairsPerS * Math.max(model.getDownloadBytes(), model.getUploadBytes()) / BYTES_PER_MBIT);
  }
}
