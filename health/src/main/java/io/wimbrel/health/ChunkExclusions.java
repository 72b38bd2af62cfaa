package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/**
 * The marked and the forced-unavailable chunks. Both have {@link ChunkStates#EXCLUDED}, except for
 * unmarked ones whose retry is due.
 */
final class ChunkExclusions {
  private final ChunkStates chunks;
  private final HealthTree tree;
  private final IntSet marked = new IntOpenHashSet();
  private final IntSet forcedUnavailable = new IntOpenHashSet();

  /** The forced-unavailable chunks whose retry is not due. */
  private final IntSet withheld = new IntOpenHashSet();

  ChunkExclusions(ChunkStates chunks, HealthTree tree) {
    this.chunks = chunks;
    this.tree = tree;
  }

  boolean isMarked(int chunkIndex) {
    return marked.contains(chunkIndex);
  }

  boolean isWithheld(int chunkIndex) {
    return withheld.contains(chunkIndex);
  }

  void setMarked(int chunkIndex, boolean isMarked) {
    setMembership(marked, chunkIndex, isMarked);
  }

  void setForcedUnavailable(int chunkIndex, boolean isUnavailable) {
    if (isUnavailable && chunks.isPresent(chunkIndex)) {
      forcedUnavailable.add(chunkIndex);
    } else {
      forcedUnavailable.remove(chunkIndex);
    }
    setMembership(withheld, chunkIndex, isUnavailable);
  }

  void retryForcedChunks() {
    for (int chunkIndex : withheld.toIntArray()) {
      setMembership(withheld, chunkIndex, false);
    }
  }

  void clearMarks() {
    for (int chunkIndex : marked.toIntArray()) {
      setMarked(chunkIndex, false);
    }
  }

  void removeChunk(int chunkIndex) {
    marked.remove(chunkIndex);
    forcedUnavailable.remove(chunkIndex);
    withheld.remove(chunkIndex);
  }

  /** Lists the chunks that are unavailable only because they are forced, least healthy first. */
  List<ChunkHealth> listRecoverableForcedChunks() {
    if (forcedUnavailable.isEmpty()) {
      return List.of();
    }
    return forcedUnavailable
        .intStream()
        .filter(chunkIndex -> chunks.needsRepair(chunks.getState(chunkIndex) | ChunkStates.MOVING))
        .sorted()
        .mapToObj(chunkIndex -> new ChunkHealth(chunkIndex, chunks.getChunkHealth(chunkIndex)))
        .sorted(Comparator.comparingInt(ChunkHealth::health))
        .toList();
  }

  private void setMembership(IntSet set, int chunkIndex, boolean isMember) {
    if (chunks.isPresent(chunkIndex) && (isMember ? set.add(chunkIndex) : set.remove(chunkIndex))) {
      int state = chunks.getState(chunkIndex) & ~ChunkStates.EXCLUDED;
      boolean isExcluded = isMember || isMarked(chunkIndex) || isWithheld(chunkIndex);
      tree.setChunkState(chunkIndex, isExcluded ? state | ChunkStates.EXCLUDED : state);
    }
  }
}
