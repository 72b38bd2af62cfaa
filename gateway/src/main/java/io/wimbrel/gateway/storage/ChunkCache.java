package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Shares one download of a frequently read chunk among the reads of the next second. A chunk never
 * changes, and every read first gets its record from the shard, so no entry can be stale.
 */
final class ChunkCache {
  /** Short, so that reads keep detecting lost and corrupt pieces. */
  static final Duration LIFETIME = Duration.ofSeconds(1);

  private static final int MIN_ENTRY_COUNT = 64;
  private static final int RECENT_ID_COUNT = 1 << 14;

  private record Key(long chunkId, ByteString salt, ByteString wrappedKey) {
    Key(ChunkRecord chunk) {
      this(chunk.getChunkId(), chunk.getSalt(), chunk.getWrappedKey());
    }
  }

  private final Cache<Key, byte[]> plaintexts;
  private final AtomicLongArray recentChunkIds = new AtomicLongArray(RECENT_ID_COUNT);
  private final long maxChunkBytes;

  ChunkCache(long capacityBytes, Ticker clock) {
    maxChunkBytes = capacityBytes / MIN_ENTRY_COUNT;
    plaintexts =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .<Key, byte[]>weigher((_, plaintext) -> plaintext.length)
            .expireAfterWrite(LIFETIME)
            .ticker(clock)
            .build();
  }

  /** Copies length bytes from offset of the chunk to output. Returns false if it is not cached. */
  boolean copyRange(ChunkRecord chunk, int offset, int length, byte[] output) {
    byte[] plaintext = plaintexts.getIfPresent(new Key(chunk));
    if (plaintext != null) {
      System.arraycopy(plaintext, offset, output, 0, length);
    }
    return plaintext != null;
  }

  /**
   * Copies plaintext only if chunk was downloaded recently too; a restore reads each chunk once.
   */
  void recordDownload(ChunkRecord chunk, byte[] plaintext) {
    long chunkId = chunk.getChunkId();
    if (chunk.getLength() <= maxChunkBytes
        && recentChunkIds.getAndSet(Math.floorMod(chunkId, RECENT_ID_COUNT), chunkId) == chunkId) {
      plaintexts.put(new Key(chunk), Arrays.copyOf(plaintext, chunk.getLength()));
    }
  }
}
