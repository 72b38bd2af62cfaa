package io.wimbrel.host.store;

import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of one shard on one host: a linear-probing table of 32 bytes per slot. The home slot
 * is monotonic in the key's 32-bit hash, so a hash value is a cursor that survives resizing.
 */
final class PieceTable {
  private static final long HASH_LIMIT = 1L << 32;
  private static final int PAGE_SLOTS = 4096;
  private static final int SLOT_WORDS = 4;
  private static final int LOCATION = 1;
  private static final int EPOCH = 2;
  private static final int ATTRIBUTES = 3;

  /** Where a piece is stored. state is as in {@link RecordHeader}. */
  record Entry(long location, int length, long epoch, long state) {
    boolean isTrashed() {
      return state != RecordHeader.LIVE;
    }
  }

  /**
   * Per slot: the chunk id; the location, which is 0 in an empty slot; the epoch; and the state (32
   * bits), length (24 bits) and piece index (8 bits).
   */
  private long[] words = new long[SLOT_WORDS * 8];

  private int slotCount = 8;
  private int entryCount;

  @Nullable Entry findEntry(PieceKey key) {
    return readEntry(findSlot(key.chunkId(), key.pieceIndex()));
  }

  /** Returns the replaced entry. */
  @Nullable Entry putEntry(PieceKey key, Entry entry) {
    if (entryCount >= slotCount * 0.85) {
      resizeTable(slotCount + slotCount / 2);
    }
    int slot = findSlot(key.chunkId(), key.pieceIndex());
    Entry previous = readEntry(slot);
    int start = SLOT_WORDS * slot;
    words[start] = key.chunkId();
    words[start + LOCATION] = entry.location;
    words[start + EPOCH] = entry.epoch;
    words[start + ATTRIBUTES] = (entry.state << 32) | ((long) entry.length << 8) | key.pieceIndex();
    if (previous == null) {
      entryCount++;
    }
    return previous;
  }

  @Nullable Entry removeEntry(PieceKey key) {
    int gap = findSlot(key.chunkId(), key.pieceIndex());
    Entry previous = readEntry(gap);
    if (previous == null) {
      return null;
    }
    for (int slot = getNextSlot(gap); isOccupied(slot); slot = getNextSlot(slot)) {
      int home = getHomeSlot(computeHash(getChunkId(slot), getPieceIndex(slot)));
      if (Math.floorMod(slot - home, slotCount) >= Math.floorMod(slot - gap, slotCount)) {
        System.arraycopy(words, SLOT_WORDS * slot, words, SLOT_WORDS * gap, SLOT_WORDS);
        gap = slot;
      }
    }
    words[SLOT_WORDS * gap + LOCATION] = 0;
    entryCount--;
    if (slotCount > 64 && entryCount < slotCount / 4) {
      resizeTable(slotCount / 2);
    }
    return previous;
  }

  /** Adds the entries of a hash range that starts at cursor. Returns the next cursor, or 0. */
  long listEntries(long cursor, List<InventoryEntry> entries) {
    if (cursor < 0 || cursor >= HASH_LIMIT) {
      return 0;
    }
    long end = Math.min(HASH_LIMIT, cursor + HASH_LIMIT * PAGE_SLOTS / slotCount);
    int slot = getHomeSlot(cursor);
    int homeCount = getHomeSlot(end - 1) - slot + 1;
    for (int count = 0; count < slotCount && (count < homeCount || isOccupied(slot)); count++) {
      long hash = computeHash(getChunkId(slot), getPieceIndex(slot));
      Entry entry = readEntry(slot);
      if (entry != null && hash >= cursor && hash < end) {
        entries.add(
            new InventoryEntry(
                getChunkId(slot), getPieceIndex(slot), entry.length, entry.isTrashed()));
      }
      slot = getNextSlot(slot);
    }
    return end % HASH_LIMIT;
  }

  void forEachInSegment(int shardId, int segmentId, BiConsumer<PieceKey, Entry> action) {
    for (int slot = 0; slot < slotCount; slot++) {
      Entry entry = readEntry(slot);
      if (entry != null && Segment.getSegmentId(entry.location) == segmentId) {
        action.accept(new PieceKey(shardId, getChunkId(slot), getPieceIndex(slot)), entry);
      }
    }
  }

  private static long computeHash(long chunkId, int pieceIndex) {
    return HashCommon.murmurHash3(chunkId + pieceIndex * 0x9E3779B97F4A7C15L) >>> 32;
  }

  private int getHomeSlot(long hash) {
    return (int) ((hash * slotCount) >>> 32);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private boolean isOccupied(int slot) {
    return words[SLOT_WORDS * slot + LOCATION] != 0;
  }

  private int findSlot(long chunkId, int pieceIndex) {
    int slot = getHomeSlot(computeHash(chunkId, pieceIndex));
    while (isOccupied(slot) && (getChunkId(slot) != chunkId || getPieceIndex(slot) != pieceIndex)) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  private long getChunkId(int slot) {
    return words[SLOT_WORDS * slot];
  }

  private int getPieceIndex(int slot) {
    return (byte) words[SLOT_WORDS * slot + ATTRIBUTES];
  }

  private @Nullable Entry readEntry(int slot) {
    int start = SLOT_WORDS * slot;
    long attributes = words[start + ATTRIBUTES];
    return isOccupied(slot)
        ? new Entry(
            words[start + LOCATION],
            (int) attributes >>> 8,
            words[start + EPOCH],
            attributes >>> 32)
        : null;
  }

  private void resizeTable(int newSlotCount) {
    long[] oldWords = words;
    words = new long[SLOT_WORDS * newSlotCount];
    slotCount = newSlotCount;
    for (int start = 0; start < oldWords.length; start += SLOT_WORDS) {
      if (oldWords[start + LOCATION] != 0) {
        int target = findSlot(oldWords[start], (byte) oldWords[start + ATTRIBUTES]);
        System.arraycopy(oldWords, start, words, SLOT_WORDS * target, SLOT_WORDS);
      }
    }
  }
}
