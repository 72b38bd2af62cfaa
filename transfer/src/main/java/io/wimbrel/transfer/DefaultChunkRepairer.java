package io.wimbrel.transfer;

import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.piece.TransferContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs each request as a {@link RepairAttempt}. */
final class DefaultChunkRepairer implements ChunkRepairer {
  /** Covers hedged reads, and pieces that the download finds corrupt. */
  private static final int SPARE_PIECE_COUNT = 2;

  private final TransferContext context;

  DefaultChunkRepairer(TransferContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    return Futures.runCancellable(
        owner -> new RepairAttempt(context, request, stageListener, owner).startRepair());
  }

  @Override
  public long estimateDownloadNanos() {
    return context.scheme().dataPieces() * context.hosts().getReportedReadNanos();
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
