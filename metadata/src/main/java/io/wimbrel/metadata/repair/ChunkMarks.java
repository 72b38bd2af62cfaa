package io.wimbrel.metadata.repair;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** The chunks that the scheduler holds as queued or started, by mark id. */
final class ChunkMarks {
  static final int NO_CHUNK = -1;

  private final Long2IntOpenHashMap chunkIndexByMarkId = new Long2IntOpenHashMap();
  private final Int2LongOpenHashMap markIdByChunkIndex = new Int2LongOpenHashMap();
  private long lastMarkId;

  ChunkMarks() {
    chunkIndexByMarkId.defaultReturnValue(NO_CHUNK);
  }

  /** Returns the new mark's id, which is positive. */
  long addMark(int chunkIndex) {
    chunkIndexByMarkId.put(++lastMarkId, chunkIndex);
    markIdByChunkIndex.put(chunkIndex, lastMarkId);
    return lastMarkId;
  }

  /** Returns the mark's chunk, or NO_CHUNK if it was released or its chunk was deleted. */
  int getChunkIndex(long markId) {
    return chunkIndexByMarkId.get(markId);
  }

  boolean containsChunk(int chunkIndex) {
    return markIdByChunkIndex.containsKey(chunkIndex);
  }

  void removeChunk(int chunkIndex) {
    chunkIndexByMarkId.remove(markIdByChunkIndex.remove(chunkIndex));
  }

  int getCount() {
    return markIdByChunkIndex.size();
  }

  int[] listChunkIndexes() {
    return markIdByChunkIndex.keySet().toIntArray();
  }

  long[] listMarkIds() {
    return chunkIndexByMarkId.keySet().toLongArray();
  }
}
