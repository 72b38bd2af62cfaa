package io.wimbrel.metadata.recode;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.MarkedChunks;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The chunks that a scan has selected, until the scheduler releases them. Their marks have negative
 * ids, and hide no chunk from repair. Guarded by the shard's lock.
 */
public final class RecodingQueue {
  private final IntLinkedOpenHashSet candidates = new IntLinkedOpenHashSet();
  private final Long2IntMap chunkIndexByMarkId = new Long2IntOpenHashMap();

  /** Each marked chunk is in one of these sets. */
  private final IntSet offeredIndexes = new IntOpenHashSet();

  private final IntSet begunIndexes = new IntOpenHashSet();
  private long lastMarkId;

  RecodingQueue() {}

  void addCandidate(int chunkIndex) {
    if (!offeredIndexes.contains(chunkIndex) && !begunIndexes.contains(chunkIndex)) {
      candidates.add(chunkIndex);
    }
  }

  int getCandidateCount() {
    return candidates.size();
  }

  int getMarkCount() {
    return chunkIndexByMarkId.size();
  }

  /** Returns the health at which the shard has chunks to offer. */
  public int getMinimum() {
    return candidates.isEmpty() ? Healths.NONE : Healths.RECODING;
  }

  public MarkedChunks markCandidates(int maxCount) {
    var refill = MarkedChunks.newBuilder();
    while (refill.getMarkIdsCount() < maxCount && !candidates.isEmpty()) {
      int chunkIndex = candidates.removeFirstInt();
      chunkIndexByMarkId.put(--lastMarkId, chunkIndex);
      offeredIndexes.add(chunkIndex);
      refill.addMarkIds(lastMarkId).addChunkIndexes(chunkIndex).addHealths(Healths.RECODING);
    }
    return refill.build();
  }

  public boolean containsMark(long markId) {
    return chunkIndexByMarkId.containsKey(markId);
  }

  /** A chunk that has not begun is offered again. One that has failed waits for the next pass. */
  public void releaseMark(long markId) {
    if (containsMark(markId)) {
      int chunkIndex = chunkIndexByMarkId.remove(markId);
      begunIndexes.remove(chunkIndex);
      if (offeredIndexes.remove(chunkIndex)) {
        candidates.addAndMoveToFirst(chunkIndex);
      }
    }
  }

  public void releaseAllMarks() {
    for (long markId : chunkIndexByMarkId.keySet().toLongArray()) {
      releaseMark(markId);
    }
  }

  /** Returns false unless the chunk is offered. */
  boolean tryBegin(int chunkIndex) {
    return offeredIndexes.remove(chunkIndex) && begunIndexes.add(chunkIndex);
  }

  /** Forgets every chunk that has not begun. The scheduler then discards those in its queue. */
  void withdrawChunks() {
    candidates.clear();
    chunkIndexByMarkId.values().removeAll(offeredIndexes);
    offeredIndexes.clear();
  }
}
