package io.wimbrel.health;

import java.util.Arrays;
import java.util.List;

/**
 * Finds the current chunks of one list within a page. Unlike {@link ListMerger} it does not order
 * them, so a bitmap of the chunks already seen replaces the serial comparisons of a merge.
 */
final class PageCollector {
  private static final int WORD_COUNT = ChunkStates.PAGE_SIZE / Long.SIZE;

  private final long[] seenBits = new long[WORD_COUNT];
  private final EntryBuffer buffer = new EntryBuffer();

  /**
   * Consumes the cursors' entries of a page, and returns the indexes of the chunks whose newest
   * entry is not a tombstone. The buffer is valid until the next call.
   *
   * @param cursors newest first
   */
  EntryBuffer collectChunks(List<PostingCursor> cursors, int pageIndex) {
    buffer.count = 0;
    Arrays.fill(seenBits, 0);
    for (int i = 0; i < cursors.size(); i++) {
      int start = buffer.count;
      cursors.get(i).readEntries(PostingCursor.getLastEntry(pageIndex), buffer);
      buffer.count =
          i < cursors.size() - 1
              ? keepUnseenChunks(buffer.entries, start, buffer.count)
              : filterOldestEntries(buffer.entries, start, buffer.count);
    }
    return buffer;
  }

  /**
   * The oldest run has most of the entries. They need not be recorded as seen, and few are dropped,
   * so a branch costs less than a store address that depends on the bitmap.
   */
  private int filterOldestEntries(int[] entries, int start, int end) {
    int keptCount = start;
    for (int i = start; i < end; i++) {
      int entry = entries[i];
      int chunkIndex = entry >>> 1;
      long word = seenBits[(chunkIndex >>> 6) & (seenBits.length - 1)];
      if (((entry | (int) (word >>> chunkIndex)) & 1) == 0) {
        entries[keptCount++] = chunkIndex;
      }
    }
    return keptCount;
  }

  private int keepUnseenChunks(int[] entries, int start, int end) {
    int keptCount = start;
    for (int i = start; i < end; i++) {
      int entry = entries[i];
      int chunkIndex = entry >>> 1;
      int wordIndex = (chunkIndex >>> 6) & (WORD_COUNT - 1);
      long word = seenBits[wordIndex];
      seenBits[wordIndex] = word | 1L << chunkIndex;
      entries[keptCount] = chunkIndex;
      keptCount += ~(entry | (int) (word >>> chunkIndex)) & 1;
    }
    return keptCount;
  }
}
