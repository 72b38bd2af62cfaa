package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.Recoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a chunk with a recoded copy. The index stays, so no file or upload changes. The old
 * chunk's pieces lose their references, as in a deletion.
 */
final class RecodingCommands {
  private final ApplyContext context;
  private final ChunkTable chunks;

  RecodingCommands(ApplyContext context, ChunkTable chunks) {
    this.context = context;
    this.chunks = chunks;
  }

  /** Returns the new record, or null if the old one has changed or a new piece is not live. */
  @Nullable ChunkRecord tryReplaceChunk(int chunkIndex, Recoding recoding) {
    ChunkRecord before =
        new ShardRows(context.batch, ReadPurpose.RECODING)
            .findChunks(new int[] {chunkIndex})
            .getFirst();
    if (context.getFeatureLevel() < FeatureLevels.LEVEL_4
        || before == null
        || !before.equals(recoding.getOldRecord())
        || recoding.getNewChunk().getLength() != before.getLength()
        || recoding.getNewChunk().getChunkId() == before.getChunkId()) {
      return null;
    }
    ChunkRecord after;
    try {
      after =
          chunks
              .createRecords(List.of(recoding.getNewChunk()), context.counters.getTotalPieces())
              .getFirst();
    } catch (RejectedRequestException _) {
      return null;
    }
    chunks.updateChunk(chunkIndex, before, after);
    context
        .counters
        .setRecodedChunks(context.counters.getRecodedChunks() + 1)
        .setLastRecodedIndex(chunkIndex);
    ShardChanges.describeRecoding(chunkIndex, before, after).forEach(context::traceChange);
    return after;
  }
}
