package io.wimbrel.health;

/** Reads one list of one run, or of the delta, in ascending order. Tombstones are included. */
interface PostingCursor {
  /** Greater than every entry's chunk index. */
  int END = Integer.MAX_VALUE;

  /** Returns the greatest entry that a page of chunks can have. */
  static int getLastEntry(int pageIndex) {
    return (int) (((pageIndex + 1L) << (ChunkStates.PAGE_SHIFT + 1)) - 1);
  }

  /** Returns the chunk index of the next entry, or {@link #END}. */
  int peekChunkIndex();

  /** Appends to output the remaining entries that are at most lastEntry. */
  void readEntries(int lastEntry, EntryBuffer output);
}
