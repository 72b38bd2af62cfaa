package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.piece.TransferLoad;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Rebuilds and stores a chunk's missing pieces. The caller commits the result. */
public interface ChunkRepairer {
  /**
   * Runs one repair attempt in bounded time. Host failures are outcomes, not exceptions. Cancelling
   * the future withdraws the host requests.
   *
   * @param stageListener receives all pieces confirmed so far while others are pending, once the
   *     chunk is safe or they have waited for seconds. The result repeats them. It must not block.
   */
  CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener);

  /**
   * Returns the most memory that the download or the upload of a repair holds. Sources and rebuilt
   * pieces coexist only during coding, which handles one chunk per processor.
   */
  default long estimateRepairMemoryBytes(RepairRequest request) {
    return estimateMaxRepairMemoryBytes();
  }

  /** Returns the greatest {@link #estimateRepairMemoryBytes} of any request. */
  long estimateMaxRepairMemoryBytes();

  /** Returns the state of the transfers, and their request times since the previous call. */
  default TransferLoad sampleLoad() {
    return TransferLoad.EMPTY;
  }

  /**
   * Returns the sum of the times that the sources of one recent repair needed on idle links, by
   * their reports, or 0 if that is unknown.
   */
  default long estimateDownloadNanos() {
    return 0;
  }
}
