package io.wimbrel.metadata.repair;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.OptionalLong;

/**
 * The chunks whose records this leader has read since their last commit. Chunk indexes are reused,
 * so a worker's record and evidence apply to an index only while its chunk id is listed here.
 */
final class BegunRepairs {
  /** Beyond this the least recently begun chunk is forgotten, which costs one read. */
  private static final int MAX_CHUNK_COUNT = 100_000;

  private static final class Entry {
    /** Empty until the first read has ended. */
    OptionalLong chunkId = OptionalLong.empty();

    int beginCount;
    int mismatchCount;
  }

  private final Int2ObjectLinkedOpenHashMap<Entry> entries = new Int2ObjectLinkedOpenHashMap<>();

  /** Call it before the read. Returns the number of the chunk's begins, this one included. */
  int countBegin(int chunkIndex) {
    Entry entry = entries.getAndMoveToLast(chunkIndex);
    if (entry == null) {
      entry = new Entry();
      entries.put(chunkIndex, entry);
      if (entries.size() > MAX_CHUNK_COUNT) {
        entries.removeFirst();
      }
    }
    return ++entry.beginCount;
  }

  /** Has no effect if the chunk was removed during the read. */
  void recordRead(int chunkIndex, long chunkId) {
    Entry entry = entries.get(chunkIndex);
    if (entry != null) {
      entry.chunkId = OptionalLong.of(chunkId);
    }
  }

  boolean containsChunk(int chunkIndex, long chunkId) {
    Entry entry = entries.get(chunkIndex);
    return entry != null && entry.chunkId.equals(OptionalLong.of(chunkId));
  }

  /** Returns the number of a listed chunk's checksum mismatches, this one included. */
  int countMismatch(int chunkIndex) {
    return ++entries.get(chunkIndex).mismatchCount;
  }

  /** Forgets a chunk that made progress or was deleted. */
  void removeChunk(int chunkIndex) {
    entries.remove(chunkIndex);
  }
}
