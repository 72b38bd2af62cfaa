package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.metadata.maintenance.context.ChunkRecords;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.ToIntFunction;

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

  /** Reads one host's references through the host index. Not sufficient for deleting pieces. */
  static HostReferences readHostIndex(Shard shard, int hostId) {
    var references = new HostReferences();
    ChunkRecords.visitChunks(
        shard,
        ReadPurpose.RECONCILIATION,
        shard.callLocked(health -> health.listHostChunks(hostId, 0, Integer.MAX_VALUE)),
        (record, chunkIndex) -> {
          int pieceIndex = new ChunkLocations(record).findPieceIndex(hostId);
          if (pieceIndex >= 0) {
            references.addReference(chunkIndex, record, pieceIndex);
          }
        });
    return references;
  }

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

  /** Returns an entry for a request, which names the piece and nothing else. */
  InventoryEntry toEntry(int index) {
    return new InventoryEntry(getChunkId(index), getPieceIndex(index), 0, false);
  }

  boolean isUnreadable(int index) {
    return (words.getLong(2 * index + 1) & UNREADABLE) != 0;
  }

  /** Returns a function from an entry to the index of its reference, or to -1. */
  ToIntFunction<InventoryEntry> createLookup() {
    var indexesByPiece = new Long2IntOpenHashMap[ErasureScheme.MAX_TOTAL_PIECES];
    Arrays.setAll(indexesByPiece, _ -> new Long2IntOpenHashMap(0));
    for (int index = 0; index < getCount(); index++) {
      indexesByPiece[getPieceIndex(index)].put(getChunkId(index), index);
    }
    return entry -> indexesByPiece[entry.pieceIndex()].getOrDefault(entry.chunkId(), -1);
  }
}
