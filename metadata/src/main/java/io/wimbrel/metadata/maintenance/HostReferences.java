package io.wimbrel.metadata.maintenance;

import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The pieces that one shard's chunk table records on one host, at 16 bytes each. Not thread-safe.
 */
final class HostReferences {
  static final int REFERENCE_BYTES = 2 * Long.BYTES;

  private static final long UNREADABLE = 0x100;

  /**
   * Per reference: the chunk id, then chunk index (32 bits), UNREADABLE and piece index (8 bits).
   */
  private final LongArrayList words = new LongArrayList();

  void addReference(int chunkIndex, ChunkRecord record, int pieceIndex) {
    words.add(record.getChunkId());
    words.add(
        ((long) chunkIndex << 32)
            | (((record.getUnreadableMask() >>> pieceIndex) & 1) * UNREADABLE)
            | pieceIndex);
  }

  void addReferences(HostReferences other) {
    words.addAll(other.words);
  }

  void writeWords(LongBuffer output) {
    output.put(words.elements(), 0, words.size());
  }

  /** Adds the references that {@link #writeWords} wrote. */
  void readWords(LongBuffer input) {
    while (input.hasRemaining()) {
      words.add(input.get());
    }
  }

  int getCount() {
    return words.size() / 2;
  }

  long getChunkId(int index) {
    return words.getLong(2 * index);
  }

  int getChunkIndex(int index) {
    return (int) (words.getLong(2 * index + 1) >>> 32);
  }

  int getPieceIndex(int index) {
    return (int) (words.getLong(2 * index + 1) & 0xFF);
  }

  boolean isUnreadable(int index) {
    return (words.getLong(2 * index + 1) & UNREADABLE) != 0;
  }

  /** Returns each reference's index by key. */
  Map<PieceKey, Integer> indexByKey(int shardId) {
    Map<PieceKey, Integer> indexes = HashMap.newHashMap(getCount());
    for (int index = 0; index < getCount(); index++) {
      indexes.put(new PieceKey(shardId, getChunkId(index), getPieceIndex(index)), index);
    }
    return indexes;
  }
}
