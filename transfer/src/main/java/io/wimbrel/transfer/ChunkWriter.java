package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.NewChunk;
import java.util.concurrent.CompletableFuture;

/** Encodes, seals and stores new chunks. Futures fail with {@link TransferException}. */
public interface ChunkWriter {
  /**
   * Stores the first length bytes of plaintext, where 1 <= length <= data_pieces * piece_bytes.
   * Aims for total_pieces, and accepts min_upload_pieces only after replacements were tried. The
   * caller may reuse plaintext once the future completes.
   */
  CompletableFuture<NewChunk> writeChunk(int shardId, long epoch, byte[] plaintext, int length);

  /** Stores exactly pieceCount randomly chosen pieces, without hedging, for bulk loading. */
  CompletableFuture<NewChunk> loadChunk(
      int shardId, long epoch, byte[] plaintext, int length, int pieceCount);

  /** Returns the most memory that a write of length bytes holds, excluding the plaintext. */
  long estimateWriteMemoryBytes(int length);
}
