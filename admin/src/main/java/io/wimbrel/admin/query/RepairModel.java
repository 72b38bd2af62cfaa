package io.wimbrel.admin.query;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.HostLinkRates;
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
    ErasureScheme scheme = config.toErasureScheme();
    ChunkCode code = ChunkCodes.selectCode(config.erasureCode(), scheme, chunkLength);
    int pieceBytes = PieceFormat.forChunk(scheme, chunkLength).getSealedBytes();
    downloadBytes = Math.round(pieceBytes * countDownloadedPieces(code));
    uploadBytes = (long) pieceCount * pieceBytes;
  }

  /**
   * Commands run without the vector module, so they cannot load a code and plan a repair. A test
   * compares this count with the plans.
   */
  private double countDownloadedPieces(ChunkCode code) {
    int subBlockCount = config.dataPieces() - 1;
    int sourceCount = 2 * subBlockCount + 1 - pieceCount;
    return code == ChunkCode.CHUNK_CODE_PRODUCT_MATRIX && sourceCount > config.dataPieces()
        ? (double) sourceCount * pieceCount / subBlockCount
        : config.dataPieces();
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
