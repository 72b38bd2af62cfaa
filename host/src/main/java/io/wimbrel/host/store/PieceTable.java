package io.wimbrel.host.store;

import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of one shard on one host: a linear-probing table of 20 bytes per slot. The home slot
 * is monotonic in the key's 32-bit hash, so a hash value is a cursor that survives resizing.
 */
final class PieceTable {
  private static final long HASH_LIMIT = 1L << 32;
  private static final int PAGE_SLOTS = 4096;
  private static final int TRASHED = 0x80;
  private static final int PIECE_INDEX_MASK = 0x7F;

  /** Where a piece is stored. */
  record Entry(long location, int length, boolean trashed) {}

  /** Per slot: the chunk id, then the location, which is 0 in an empty slot. */
  private long[] words = new long[2 * 8];

  /** Per slot: length (24 bits), trashed (1 bit) and piece index (7 bits). */
  private int[] attributes = new int[8];

  private int entryCount;

  @Nullable Entry findEntry(PieceKey key) {
    return readEntry(findSlot(key.chunkId(), key.pieceIndex()));
  }

  /** Returns the replaced entry. */
  @Nullable Entry putEntry(PieceKey key, Entry entry) {
    if (entryCount >= attributes.length * 0.85) {
      resizeTable(attributes.length + attributes.length / 2);
    }
    int slot = findSlot(key.chunkId(), key.pieceIndex());
    Entry previous = readEntry(slot);
    writeSlot(
        slot,
        key.chunkId(),
        entry.location,
        (entry.length << 8) | (entry.trashed ? TRASHED : 0) | key.pieceIndex());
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
      int home = getHomeSlot(computeHash(words[2 * slot], attributes[slot] & PIECE_INDEX_MASK));
      if (Math.floorMod(slot - home, attributes.length)
          >= Math.floorMod(slot - gap, attributes.length)) {
        writeSlot(gap, words[2 * slot], words[2 * slot + 1], attributes[slot]);
        gap = slot;
      }
    }
    writeSlot(gap, 0, 0, 0);
    entryCount--;
    if (attributes.length > 64 && entryCount < attributes.length / 4) {
      resizeTable(attributes.length / 2);
    }
    return previous;
  }

  /** Adds the entries of a hash range that starts at cursor. Returns the next cursor, or 0. */
  long listEntries(long cursor, List<InventoryEntry> entries) {
    if (cursor < 0 || cursor >= HASH_LIMIT) {
      return 0;
    }
    long end = Math.min(HASH_LIMIT, cursor + HASH_LIMIT * PAGE_SLOTS / attributes.length);
    int slot = getHomeSlot(cursor);
    int homeCount = getHomeSlot(end - 1) - slot + 1;
    for (int count = 0;
        count < attributes.length && (count < homeCount || isOccupied(slot));
        count++) {
      int attribute = attributes[slot];
      long hash = computeHash(words[2 * slot], attribute & PIECE_INDEX_MASK);
      if (isOccupied(slot) && hash >= cursor && hash < end) {
        entries.add(
            new InventoryEntry(
                words[2 * slot],
                attribute & PIECE_INDEX_MASK,
                attribute >>> 8,
                (attribute & TRASHED) != 0));
      }
      slot = getNextSlot(slot);
    }
    return end % HASH_LIMIT;
  }

  private static long computeHash(long chunkId, int pieceIndex) {
    return HashCommon.murmurHash3(chunkId + pieceIndex * 0x9E3779B97F4A7C15L) >>> 32;
  }

  private int getHomeSlot(long hash) {
    return (int) ((hash * attributes.length) >>> 32);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == attributes.length ? 0 : slot + 1;
  }

  private boolean isOccupied(int slot) {
    return words[2 * slot + 1] != 0;
  }

  private int findSlot(long chunkId, int pieceIndex) {
    int slot = getHomeSlot(computeHash(chunkId, pieceIndex));
    while (isOccupied(slot)
        && (words[2 * slot] != chunkId || (attributes[slot] & PIECE_INDEX_MASK) != pieceIndex)) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  private @Nullable Entry readEntry(int slot) {
    return isOccupied(slot)
        ? new Entry(words[2 * slot + 1], attributes[slot] >>> 8, (attributes[slot] & TRASHED) != 0)
        : null;
  }

  private void writeSlot(int slot, long chunkId, long location, int attribute) {
    words[2 * slot] = chunkId;
    words[2 * slot + 1] = location;
    attributes[slot] = attribute;
  }

  private void resizeTable(int slotCount) {
    long[] oldWords = words;
    int[] oldAttributes = attributes;
    words = new long[2 * slotCount];
    attributes = new int[slotCount];
    for (int slot = 0; slot < oldAttributes.length; slot++) {
      if (oldWords[2 * slot + 1] != 0) {
        int target = findSlot(oldWords[2 * slot], oldAttributes[slot] & PIECE_INDEX_MASK);
        writeSlot(target, oldWords[2 * slot], oldWords[2 * slot + 1], oldAttributes[slot]);
      }
    }
  }
}
