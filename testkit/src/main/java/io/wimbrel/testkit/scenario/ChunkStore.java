package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.NewChunk;
import java.util.concurrent.CompletableFuture;

/** Stores the pieces of the chunks that a {@link NamespaceLoader} saves. */
interface ChunkStore {
  /**
   * Stores pieceCount pieces. Unless lostCount is 0, exactly that many of them are on the hosts of
   * the replayed outage.
   */
  CompletableFuture<NewChunk> storeChunk(
      int shardId, long epoch, byte[] plaintext, int pieceCount, int lostCount);
}
