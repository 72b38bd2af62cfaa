package io.wimbrel.transfer;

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
  public long getPieceTransferNanos() {
    return context.hosts().getReportedReadNanos();
  }

  @Override
  public long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return context.estimateMemoryBytes(
        chunkLength,
        Math.max(context.scheme().dataPieces(), rebuiltPieceCount) + SPARE_PIECE_COUNT);
  }
}
