package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;

/** The index entries not yet in a run. Each list is in arrival order and is sorted when read. */
final class IndexDelta {
  private final Long2ObjectOpenHashMap<EntryBuffer> lists = new Long2ObjectOpenHashMap<>(16, 0.4f);
  private int entryCount;

  int getEntryCount() {
    return entryCount;
  }

  int countEntries(long listKey) {
    EntryBuffer list = lists.get(listKey);
    return list == null ? 0 : list.count;
  }

  void appendEntry(long listKey, int entry) {
    EntryBuffer list = lists.get(listKey);
    if (list == null) {
      list = new EntryBuffer();
      lists.put(listKey, list);
    }
    list.reserveEntries(1)[list.count++] = entry;
    entryCount++;
  }

  /** Returns a cursor that is valid until the next append. */
  PostingCursor openCursor(long listKey) {
    EntryBuffer list = lists.get(listKey);
    return new DeltaCursor(list == null ? new EntryBuffer() : sortList(list));
  }

  void writeEntries(RunWriter writer) throws IOException {
    long[] listKeys = lists.keySet().toLongArray();
    Arrays.sort(listKeys);
    for (long listKey : listKeys) {
      EntryBuffer list = sortList(lists.get(listKey));
      writer.appendEntries(listKey, list.entries, list.count);
    }
  }

  /** Sorts list in place, and keeps the newest entry of each chunk. */
  private static EntryBuffer sortList(EntryBuffer list) {
    int[] entries = list.entries;
    int sortedCount = 1;
    while (sortedCount < list.count
        && entries[sortedCount - 1] >>> 1 < entries[sortedCount] >>> 1) {
      sortedCount++;
    }
    if (sortedCount >= list.count) {
      return list;
    }
    // Sort keys: chunk index, then arrival order, then the tombstone bit.
    long[] keys = new long[list.count];
    Arrays.setAll(keys, i -> (long) (entries[i] >>> 1) << 32 | (long) i << 1 | (entries[i] & 1));
    Arrays.sort(keys);
    list.count = 0;
    for (int i = 0; i < keys.length; i++) {
      if (i + 1 == keys.length || keys[i] >>> 32 != keys[i + 1] >>> 32) {
        entries[list.count++] = (int) (keys[i] >>> 32 << 1 | (keys[i] & 1));
      }
    }
    return list;
  }

  private static final class DeltaCursor implements PostingCursor {
    private final EntryBuffer list;
    private int position;

    DeltaCursor(EntryBuffer list) {
      this.list = list;
    }

    @Override
    public int peekChunkIndex() {
      return position < list.count ? list.entries[position] >>> 1 : END;
    }

    @Override
    public void readEntries(int lastEntry, EntryBuffer output) {
      while (position < list.count && list.entries[position] <= lastEntry) {
        output.reserveEntries(1)[output.count++] = list.entries[position++];
      }
    }
  }
}
