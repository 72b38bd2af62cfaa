package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Point reads of many chunk records in bounded memory. */
public final class ChunkRecords {
  private static final int BATCH_CHUNK_COUNT = 1024;

  private ChunkRecords() {}

  /** Passes each existing record and its index to visitor, in the order of chunkIndexes. */
  public static void visitChunks(
      Shard shard, ReadPurpose purpose, int[] chunkIndexes, ObjIntConsumer<ChunkRecord> visitor) {
    for (int start = 0; start < chunkIndexes.length; start += BATCH_CHUNK_COUNT) {
      int[] batch =
          Arrays.copyOfRange(
              chunkIndexes, start, Math.min(chunkIndexes.length, start + BATCH_CHUNK_COUNT));
      List<@Nullable ChunkRecord> records = shard.readChunks(purpose, batch);
      for (int i = 0; i < batch.length; i++) {
        ChunkRecord record = records.get(i);
        if (record != null) {
          visitor.accept(record, batch[i]);
        }
      }
    }
  }
}
