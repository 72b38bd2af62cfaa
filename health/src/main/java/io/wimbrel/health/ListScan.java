package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** Reads some posting lists together, one page of chunks at a time. It belongs to one thread. */
final class ListScan {
  /** Receives some of one list's chunks. */
  interface ChunkVisitor {
    /** The first count (at least 1) chunkIndexes lie in one page, in any order. */
    void visitChunks(int[] chunkIndexes, int count);
  }

  /**
   * The data of some lists, on which several threads may open scans.
   *
   * @param runs oldest first
   * @param sortedDelta has at least the entries of listKeys
   */
  record Source(
      LongList listKeys,
      List<IndexRun> runs,
      SortedDelta sortedDelta,
      IntConsumer readBytesListener) {}

  /** About what a newer run holds for one list and pass. */
  private static final int NEWER_PREFETCH_ENTRIES = 256;

  /** For each non-empty list, its non-empty cursors, newest first. */
  private final List<List<PostingCursor>> lists = new ArrayList<>();

  private final EntryBuffer newerEntries = new EntryBuffer();
  private final EntryBuffer savedStates = new EntryBuffer();
  private final Prefetcher prefetcher = new Prefetcher();

  ListScan(Source source, int fromChunkIndex) {
    for (long listKey : source.listKeys().toLongArray()) {
      var cursors = new ArrayList<PostingCursor>();
      cursors.add(source.sortedDelta().openCursor(listKey, fromChunkIndex));
      for (IndexRun run : source.runs().reversed()) {
        cursors.add(new RunCursor(run, listKey, fromChunkIndex, source.readBytesListener()));
      }
      cursors.removeIf(cursor -> cursor.peekChunkIndex() == PostingCursor.END);
      if (!cursors.isEmpty()) {
        lists.add(cursors);
      }
    }
  }

  /** Returns the first page that has an unread entry, or {@link ListMerger#END_PAGE}. */
  int findNextPage() {
    int pageIndex = ListMerger.END_PAGE;
    for (List<PostingCursor> cursors : lists) {
      pageIndex = Math.min(pageIndex, ListMerger.findNextPage(cursors));
    }
    return pageIndex;
  }

  /**
   * Passes the chunks to visitor in page order while continuesAtPage holds, ends this scan, and
   * returns their count.
   */
  long visitChunks(IntPredicate continuesAtPage, ChunkVisitor visitor) {
    var collector = new PageCollector();
    long chunkCount = 0;
    for (int page = findNextPage();
        page != ListMerger.END_PAGE && continuesAtPage.test(page);
        page = findNextPage()) {
      for (List<PostingCursor> cursors : lists) {
        EntryBuffer chunks = collector.collectChunks(cursors, page);
        if (chunks.count > 0) {
          visitor.visitChunks(chunks.entries, chunks.count);
          chunkCount += chunks.count;
        }
      }
    }
    releaseBuffers();
    return chunkCount;
  }

  /**
   * Applies change to the states of consecutive pages, once for each list that contains a chunk. No
   * page before startPage may have unread entries.
   */
  void applyChange(StateChange change, int startPage, byte[]... pages) {
    for (List<PostingCursor> cursors : lists) {
      prefetchCursors(cursors);
      for (int i = 0; i < pages.length; i++) {
        applyList(cursors, change, startPage + i, pages[i]);
      }
    }
  }

  /** Ends this scan, and lets later ones reuse its buffers. The call is optional. */
  void releaseBuffers() {
    for (List<PostingCursor> cursors : lists) {
      for (PostingCursor cursor : cursors) {
        if (cursor instanceof RunCursor runCursor) {
          runCursor.releaseBuffer();
        }
      }
    }
  }

  /** The other lists have evicted this one's blocks from the cache since the previous pass. */
  private void prefetchCursors(List<PostingCursor> cursors) {
    for (int i = 0; i < cursors.size(); i++) {
      if (cursors.get(i) instanceof RunCursor cursor) {
        cursor.prefetchEntries(
            i + 1 == cursors.size() ? PostingBlock.MAX_ENTRIES : NEWER_PREFETCH_ENTRIES,
            prefetcher);
      }
    }
  }

  /**
   * The oldest run has most of the entries, and is applied while it is decoded, without a look-up
   * of newer ones. The chunks that have newer entries are then recomputed from their saved states.
   */
  private void applyList(
      List<PostingCursor> cursors, StateChange change, int pageIndex, byte[] states) {
    int lastEntry = PostingCursor.getLastEntry(pageIndex);
    RunCursor oldestRun = cursors.getLast() instanceof RunCursor cursor ? cursor : null;
    newerEntries.count = 0;
    for (int i = oldestRun == null ? 0 : 1; i < cursors.size(); i++) {
      cursors.get(cursors.size() - 1 - i).readEntries(lastEntry, newerEntries);
    }
    int[] saved = savedStates.reserveEntries(newerEntries.count);
    computeNewerStates(change, states, saved);
    if (oldestRun != null) {
      oldestRun.applyChange(change, lastEntry, states);
    }
    storeNewerStates(saved, states);
  }

  /** The newest entry of a chunk is last in the buffer, so its state remains. */
  private void storeNewerStates(int[] saved, byte[] states) {
    int[] entries = newerEntries.entries;
    for (int i = 0; i < newerEntries.count; i++) {
      states[(entries[i] >>> 1) & (ChunkStates.PAGE_SIZE - 1)] = (byte) saved[i];
    }
  }

  private void computeNewerStates(StateChange change, byte[] states, int[] output) {
    int[] entries = newerEntries.entries;
    for (int i = 0; i < newerEntries.count; i++) {
      int state = states[(entries[i] >>> 1) & (ChunkStates.PAGE_SIZE - 1)];
      int tombstoneMask = -(entries[i] & 1);
      output[i] = (state & tombstoneMask) | (change.computeState(state) & ~tombstoneMask);
    }
  }
}
