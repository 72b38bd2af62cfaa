package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.concurrent.CompletableFuture;

/** Reads verified plaintext. Futures fail with {@link TransferException}. */
public interface ChunkReader {
  /**
   * Returns length bytes of the chunk from offset, and reports missing or corrupt pieces to the
   * shard. Cancelling the future withdraws the host requests. After a failure, reread the record: a
   * repair may have moved pieces.
   */
  CompletableFuture<byte[]> readChunk(
      int shardId, int chunkIndex, ChunkRecord record, int offset, int length);

  /** Returns the most memory that a read from a chunk of chunkLength bytes holds. */
  long estimateReadMemoryBytes(int chunkLength);
}
