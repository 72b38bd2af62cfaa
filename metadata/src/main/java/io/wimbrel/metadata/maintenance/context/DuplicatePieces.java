package io.wimbrel.metadata.maintenance.context;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wimbrel.codec.PieceMasks;
import java.time.Duration;

/**
 * The live piece indexes of unavailable chunks that a further host could supply. A record names a
 * host once, so the holder of such an index can contribute another piece that it stores. Repeated
 * searches thereby find a maximum matching of hosts and indexes. Thread-safe.
 */
public final class DuplicatePieces {
  /** Bounds the memory to about 25 MB. */
  private static final int MAX_CHUNK_COUNT = 1 << 18;

  private final Cache<Long, Long> masksByChunkId =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CHUNK_COUNT)
          .expireAfterWrite(Duration.ofHours(2))
          .build();

  public void addPiece(long chunkId, int pieceIndex) {
    masksByChunkId.asMap().merge(chunkId, 1L << pieceIndex, (left, right) -> left | right);
  }

  public boolean containsPiece(long chunkId, int pieceIndex) {
    return PieceMasks.containsIndex(masksByChunkId.asMap().getOrDefault(chunkId, 0L), pieceIndex);
  }
}
