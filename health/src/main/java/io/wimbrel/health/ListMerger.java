package io.wimbrel.health;

import java.util.List;

/**
 * Merges the cursors of one list, one page of chunks at a time. The newest entry of a chunk wins.
 */
final class ListMerger {
  /** Greater than every page index. */
  static final int END_PAGE = PostingCursor.END >>> ChunkStates.PAGE_SHIFT;

  private final EntryBuffer older = new EntryBuffer();
  private EntryBuffer merged = new EntryBuffer();
  private EntryBuffer spare = new EntryBuffer();

  /** Returns the first page in which any cursor has an entry, or {@link #END_PAGE}. */
  static int findNextPage(List<? extends PostingCursor> cursors) {
    int chunkIndex = PostingCursor.END;
    for (PostingCursor cursor : cursors) {
      chunkIndex = Math.min(chunkIndex, cursor.peekChunkIndex());
    }
    return chunkIndex >>> ChunkStates.PAGE_SHIFT;
  }

  static void removeTombstones(EntryBuffer buffer) {
    int[] entries = buffer.entries;
    int keptCount = 0;
    for (int i = 0; i < buffer.count; i++) {
      int entry = entries[i];
      entries[keptCount] = entry;
      keptCount += ~entry & 1;
    }
    buffer.count = keptCount;
  }

  /**
   * Consumes and returns the entries up to the end of a page, tombstones included. The buffer is
   * valid until the next call.
   *
   * @param cursors newest first
   */
  EntryBuffer mergePage(List<? extends PostingCursor> cursors, int pageIndex) {
    int lastEntry = PostingCursor.getLastEntry(pageIndex);
    merged.count = 0;
    for (PostingCursor cursor : cursors) {
      older.count = 0;
      cursor.readEntries(lastEntry, merged.count == 0 ? merged : older);
      if (older.count > 0) {
        mergeOlderEntries();
      }
    }
    return merged;
  }

  private void mergeOlderEntries() {
    EntryBuffer newer = merged;
    merged = spare;
    spare = newer;
    merged.count = 0;
    int[] output = merged.reserveEntries(newer.count + older.count);
    int newerIndex = 0;
    int olderIndex = 0;
    int count = 0;
    while (newerIndex < newer.count && olderIndex < older.count) {
      int newerEntry = newer.entries[newerIndex];
      int olderEntry = older.entries[olderIndex];
      // Masks replace branches, which interleaved lists would mispredict.
      int difference = (olderEntry >>> 1) - (newerEntry >>> 1);
      int olderMask = difference >> 31;
      output[count++] = (olderEntry & olderMask) | (newerEntry & ~olderMask);
      newerIndex += 1 + olderMask;
      olderIndex += (difference - 1) >>> 31;
    }
    System.arraycopy(newer.entries, newerIndex, output, count, newer.count - newerIndex);
    count += newer.count - newerIndex;
    System.arraycopy(older.entries, olderIndex, output, count, older.count - olderIndex);
    merged.count = count + older.count - olderIndex;
  }
}
