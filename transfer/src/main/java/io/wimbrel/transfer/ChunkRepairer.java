package io.wimbrel.transfer;

import java.util.concurrent.CompletableFuture;

/** Rebuilds and stores a chunk's missing pieces. The caller commits the result. */
public interface ChunkRepairer {
  /**
   * Runs one repair attempt in bounded time. Host failures are outcomes, not exceptions. Cancelling
   * the future withdraws the host requests.
   *
   * @param progressListener runs after each piece is downloaded or confirmed; must not block
   */
  CompletableFuture<RepairResult> repairChunk(RepairRequest request, Runnable progressListener);

  /** Returns the most memory held while rebuilding rebuiltPieceCount pieces of a chunk. */
  long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount);

  /** See {@link io.wimbrel.transfer.host.HostClient#setLongBatching}. */
  default void setLongBatching(boolean enabled) {}
}
