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
    for (PostingCursor cursor : cursors) {
      int start = buffer.count;
      cursor.readEntries(PostingCursor.getLastEntry(pageIndex), buffer);
      buffer.count = keepUnseenChunks(buffer.entries, start, buffer.count);
    }
    return buffer;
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
