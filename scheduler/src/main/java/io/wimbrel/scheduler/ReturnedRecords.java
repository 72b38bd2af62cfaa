package io.wimbrel.scheduler;

import io.wimbrel.protocol.v1.ReturnedRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of unfinished repairs between two grants, so that a repair changes its worker without
 * a metadata read. The shard decides whether a record is still current.
 */
final class ReturnedRecords {
  /** A record takes about 400 bytes. Beyond this the oldest is dropped, which costs one read. */
  private static final int MAX_RECORD_COUNT = 10_000;

  private final Long2ObjectLinkedOpenHashMap<ReturnedRecord> records =
      new Long2ObjectLinkedOpenHashMap<>();

  void addRecord(ReturnedRecord returned) {
    records.putAndMoveToLast(createKey(returned.getShardId(), returned.getChunkIndex()), returned);
    if (records.size() > MAX_RECORD_COUNT) {
      records.removeFirst();
    }
  }

  boolean containsRecord(SelectedChunk chunk) {
    return records.containsKey(createKey(chunk.shardId(), chunk.chunkIndex()));
  }

  @Nullable ReturnedRecord removeRecord(SelectedChunk chunk) {
    return records.remove(createKey(chunk.shardId(), chunk.chunkIndex()));
  }

  private static long createKey(int shardId, int chunkIndex) {
    return (long) shardId << Integer.SIZE | Integer.toUnsignedLong(chunkIndex);
  }
}
