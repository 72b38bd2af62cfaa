package io.wimbrel.transfer;

import java.util.concurrent.CompletableFuture;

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
      RepairRequest request, Runnable progressListener) {
    return Futures.runCancellable(
        owner -> new RepairAttempt(context, request, progressListener, owner).startRepair());
  }

  @Override
  public void setLongBatching(boolean enabled) {
    context.client().setLongBatching(enabled);
  }

  @Override
  public long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return context.estimateMemoryBytes(
        chunkLength, context.scheme().dataPieces() + rebuiltPieceCount + SPARE_PIECE_COUNT);
  }
}
