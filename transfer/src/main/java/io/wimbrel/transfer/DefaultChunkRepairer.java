package io.wimbrel.transfer;

import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.MovingAverage;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.piece.TransferContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs each request as a {@link RepairAttempt}. */
final class DefaultChunkRepairer implements ChunkRepairer {
  /** Covers hedged reads, and pieces that the download finds corrupt. */
  private static final int SPARE_PIECE_COUNT = 2;

  /** The usual download of a repair from sub-blocks, in pieces. */
  private static final double SUB_BLOCK_DOWNLOAD_PIECES = 4;

  private static final double SAMPLE_WEIGHT = 0.2;

  private final TransferContext context;

  /** The pieces that recent chunks would download if they were at risk. */
  private double meanDownloadPieces;

  DefaultChunkRepairer(TransferContext context) {
    this.context = context;
    meanDownloadPieces = context.scheme().dataPieces();
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    double pieceCount =
        SpareIndexes.getMask(request.record()) != 0
            ? SUB_BLOCK_DOWNLOAD_PIECES
            : context.scheme().dataPieces();
    meanDownloadPieces = MovingAverage.addSample(meanDownloadPieces, pieceCount, SAMPLE_WEIGHT);
    return Futures.runCancellable(
        owner -> new RepairAttempt(context, request, stageListener, owner).startRepair());
  }

  @Override
  public long estimateDownloadNanos() {
    return (long) (meanDownloadPieces * context.hosts().getReportedReadNanos());
  }

  @Override
  public long estimateRepairMemoryBytes(RepairRequest request) {
    long targetMask =
        RepairTargets.selectIndexes(
            request.admission(),
            RepairAttempt.chooseTargetHealth(context.config(), request),
            request.liveMask(),
            request.record().getUnreadableMask());
    return estimateMemoryBytes(request.record().getLength(), Long.bitCount(targetMask));
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    ClusterConfig config = context.config();
    return estimateMemoryBytes(config.dataPieces() * config.pieceBytes(), config.totalPieces());
  }

  private long estimateMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return context.estimateMemoryBytes(
        chunkLength,
        Math.max(context.scheme().dataPieces(), rebuiltPieceCount) + SPARE_PIECE_COUNT);
  }
}
