package io.wimbrel.health;

import java.util.Arrays;

/**
 * Maps a chunk index to its extent node with one bit per chunk and four bytes per extent. Each page
 * is a bitmap of the chunks that start an extent, followed by the nodes in chunk order. No extent
 * crosses a page boundary.
 */
final class ExtentMap {
  static final int PAGE_SIZE = 512;
  private static final int BITMAP_WORDS = PAGE_SIZE / Integer.SIZE;
  private static final int GROWTH_STEP = 8;

  private int[][] pages = new int[0][];

  /** Returns the node of the extent that contains an existing chunk. */
  int findExtent(int chunkIndex) {
    int[] page = pages[chunkIndex / PAGE_SIZE];
    return page[BITMAP_WORDS + countStarts(page, chunkIndex % PAGE_SIZE) - 1];
  }

  /** Loads the bitmap of an existing chunk's page into the cache. The result has no meaning. */
  int prefetchPage(int chunkIndex) {
    return pages[chunkIndex / PAGE_SIZE][BITMAP_WORDS];
  }

  void addExtent(int firstChunkIndex, int node) {
    int pageIndex = firstChunkIndex / PAGE_SIZE;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, pageIndex + 1 + pageIndex / 4);
    }
    int[] page = pages[pageIndex] == null ? new int[BITMAP_WORDS] : pages[pageIndex];
    int end = BITMAP_WORDS + countStarts(page, PAGE_SIZE - 1);
    if (end == page.length) {
      page = Arrays.copyOf(page, end + GROWTH_STEP);
      pages[pageIndex] = page;
    }
    int offset = firstChunkIndex % PAGE_SIZE;
    int position = BITMAP_WORDS + countStarts(page, offset);
    System.arraycopy(page, position, page, position + 1, end - position);
    page[position] = node;
    page[offset / Integer.SIZE] |= 1 << offset;
  }

  void removeExtent(int firstChunkIndex) {
    int[] page = pages[firstChunkIndex / PAGE_SIZE];
    int offset = firstChunkIndex % PAGE_SIZE;
    int next = BITMAP_WORDS + countStarts(page, offset);
    System.arraycopy(page, next, page, next - 1, page.length - next);
    page[offset / Integer.SIZE] &= ~(1 << offset);
  }

  /** Counts the extents that start at or before offset. */
  private static int countStarts(int[] page, int offset) {
    int lastWord = offset / Integer.SIZE;
    int count = Integer.bitCount(page[lastWord] << ~offset);
    for (int word = 0; word < BITMAP_WORDS; word++) {
      // The mask replaces a loop bound that the processor cannot predict.
      count += Integer.bitCount(page[word]) & ((word - lastWord) >> 31);
    }
    return count;
  }
}
