package io.wimbrel.admin.query;

import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostLinkRates;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The cost of routine repair, which takes a chunk from repair_threshold to total_pieces with the
 * smallest plan of the configured code.
 */
final class RepairModel {
  /** The rest goes to protocol bytes, clients and uneven load; see journal/repair-load.md. */
  private static final double USABLE_LINK_FRACTION = 0.8;

  private final ClusterConfig config;
  private final int pieceCount;
  private final long downloadBytes;
  private final long uploadBytes;

  RepairModel(ClusterConfig config, double meanPieceBytes) {
    this.config = config;
    pieceCount = config.totalPieces() - config.repairThreshold();
    int chunkLength = (int) Math.max(1, meanPieceBytes * config.dataPieces());
    ErasureCode code =
        ChunkCodes.getCode(
            ChunkCodes.selectCode(config.erasureCode(), config.toErasureScheme(), chunkLength),
            config.toErasureScheme());
    PieceLayout layout = code.createLayout(chunkLength);
    long liveMask = (1L << config.repairThreshold()) - 1;
    DownloadPlan plan =
        code.planRepair(
            layout,
            new RepairGoal(((1L << pieceCount) - 1) << config.repairThreshold()),
            liveMask,
            (_, frames) -> layout.countBytes(frames));
    downloadBytes =
        Objects.requireNonNull(plan).runs().stream().mapToLong(layout::getRunBytes).sum();
    uploadBytes = (long) pieceCount * layout.getSealedBytes();
  }

  int getPieceCount() {
    return pieceCount;
  }

  long getDownloadBytes() {
    return downloadBytes;
  }

  long getUploadBytes() {
    return uploadBytes;
  }

  /** Returns the repairs per second if this fraction of the hosts leaves each second for good. */
  double computeRepairsPerS(long chunkCount, double churnPerS) {
    // A chunk stays at a health for a time that is inversely proportional to that health.
    return chunkCount
        * churnPerS
        / IntStream.rangeClosed(config.repairThreshold() + 1, config.totalPieces())
            .mapToDouble(health -> 1.0 / health)
            .sum();
  }

  /** Returns the mean link rates that hostCount hosts need for repairsPerS. */
  HostLinkRates computeRequiredLinks(long hostCount, double repairsPerS) {
    double repairsPerHost = repairsPerS / Math.max(1, hostCount) / USABLE_LINK_FRACTION;
    return HostLinkRates.newBuilder()
        .setUplinkBytesPerS(Math.round(repairsPerHost * downloadBytes / getSourceFraction()))
        .setDownlinkBytesPerS(Math.round(repairsPerHost * uploadBytes))
        .build();
  }

  /** Returns the repairs per second that the links and the limit allow. A rate of 0 is no bound. */
  OptionalDouble computeMaxRepairsPerS(long hostCount, HostLinkRates links, long limitBytesPerS) {
    return DoubleStream.of(
            USABLE_LINK_FRACTION
                * getSourceFraction()
                * hostCount
                * links.getUplinkBytesPerS()
                / downloadBytes,
            USABLE_LINK_FRACTION * hostCount * links.getDownlinkBytesPerS() / uploadBytes,
            (double) limitBytesPerS / (downloadBytes + uploadBytes))
        .filter(rate -> rate > 0)
        .min();
  }

  /** Hosts that joined after a chunk's last repair have none of its pieces. */
  private double getSourceFraction() {
    return (double) config.repairThreshold() / config.totalPieces();
  }
}
