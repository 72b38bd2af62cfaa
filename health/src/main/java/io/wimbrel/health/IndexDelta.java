package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The index entries not yet in a run, in arrival order, so an append never misses the cache. Small
 * pages avoid the unused capacity of one large array, and its rounding to whole heap regions.
 */
final class IndexDelta {
  private static final int PAGE_SIZE = 2048;
  private static final int FILTER_MASK = (1 << 16) - 1;

  private final List<long[]> pages = new ArrayList<>();
  private long[] lastPage = new long[0];
  private long[][] sortBuffers = new long[2][0];
  private int recordCount;

  int getEntryCount() {
    return recordCount;
  }

  void appendEntry(long listKey, int entry) {
    int offset = recordCount & (PAGE_SIZE - 1);
    if (offset == 0) {
      if (recordCount == pages.size() * PAGE_SIZE) {
        pages.add(new long[PAGE_SIZE]);
      }
      lastPage = pages.get(recordCount / PAGE_SIZE);
    }
    lastPage[offset] = SortedDelta.packRecord(listKey, entry);
    recordCount++;
  }

  /** Moves all entries to writer, and keeps the pages and sort buffers for the next ones. */
  void drainEntries(RunWriter writer) throws IOException {
    if (sortBuffers[0].length < recordCount) {
      sortBuffers = new long[2][recordCount];
    }
    sortRecords(sortBuffers[0], sortBuffers[1]).writeEntries(writer);
    recordCount = 0;
  }

  /**
   * Frees the arrays of an empty delta. Replacing the delta instead would leave them referenced
   * from the old generation, so young collections would promote them.
   */
  void releaseMemory() {
    pages.clear();
    lastPage = new long[0];
    sortBuffers = new long[2][0];
  }

  /**
   * Returns the entries of listKeys, and of the few other lists that pass the same filter. An exact
   * look-up has rarely taken branches, which would deoptimize this loop during a host event.
   */
  SortedDelta selectLists(LongList listKeys) {
    boolean[] filter = new boolean[FILTER_MASK + 1];
    listKeys.forEach((long listKey) -> filter[(int) listKey & FILTER_MASK] = true);
    var records = new LongArrayList();
    for (int pageIndex = 0; pageIndex * PAGE_SIZE < recordCount; pageIndex++) {
      long[] page = pages.get(pageIndex);
      int count = countRecords(pageIndex);
      for (int i = 0; i < count; i++) {
        long listKey = page[i] >>> SortedDelta.ENTRY_BITS;
        if (filter[(int) listKey & FILTER_MASK]) {
          records.add(page[i]);
        }
      }
    }
    return new SortedDelta(records.elements(), records.size(), new long[records.size()]);
  }

  SortedDelta selectAllLists() {
    return sortRecords(new long[recordCount], new long[recordCount]);
  }

  private SortedDelta sortRecords(long[] records, long[] scratch) {
    for (int pageIndex = 0; pageIndex * PAGE_SIZE < recordCount; pageIndex++) {
      System.arraycopy(
          pages.get(pageIndex), 0, records, pageIndex * PAGE_SIZE, countRecords(pageIndex));
    }
    return new SortedDelta(records, recordCount, scratch);
  }

  private int countRecords(int pageIndex) {
    return Math.min(PAGE_SIZE, recordCount - pageIndex * PAGE_SIZE);
  }
}
