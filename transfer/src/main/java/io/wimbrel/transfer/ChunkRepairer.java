package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.RepairCommit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Rebuilds and stores a chunk's missing pieces. The caller commits the result. */
public interface ChunkRepairer {
  /**
   * Runs one repair attempt in bounded time. Host failures are outcomes, not exceptions. Cancelling
   * the future withdraws the host requests.
   *
   * @param stageListener receives, at most once, confirmed pieces to commit before the attempt
   *     ends; the result repeats them. It must not block.
   */
  CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener);

  /**
   * Returns the most memory that the download or the upload of a repair holds. Sources and rebuilt
   * pieces coexist only during coding, which handles one chunk per processor.
   */
  long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount);

  /**
   * Returns how long recent sources took to send a piece on an idle link, by their reports, or 0.
   */
  default long getPieceTransferNanos() {
    return 0;
  }
}
