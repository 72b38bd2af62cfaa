package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads verified plaintext. Futures fail with {@link TransferException}. */
public interface ChunkReader {
  /**
   * Returns length bytes of the chunk from offset, and reports missing or corrupt pieces to the
   * shard. Cancelling the future withdraws the host requests. After a failure, reread the record: a
   * repair may have moved pieces.
   *
   * @param output receives the bytes from index 0, and is the future's value; a cancelled read may
   *     still write to it
   * @param reconstructionMemory called at most once, before the read fetches pieces outside the
   *     range; the read waits for its result
   */
  CompletableFuture<byte[]> readChunk(
      int shardId,
      int chunkIndex,
      ChunkRecord record,
      int offset,
      int length,
      byte[] output,
      Supplier<CompletableFuture<?>> reconstructionMemory);

  /** Reads into a new array, without waiting for memory. */
  default CompletableFuture<byte[]> readChunk(
      int shardId, int chunkIndex, ChunkRecord record, int offset, int length) {
    return readChunk(
        shardId,
        chunkIndex,
        record,
        offset,
        length,
        new byte[length],
        () -> CompletableFuture.completedFuture(null));
  }

  /**
   * Returns the most memory that a read from a chunk of chunkLength bytes holds, excluding its
   * output.
   */
  long estimateReadMemoryBytes(int chunkLength);
}
