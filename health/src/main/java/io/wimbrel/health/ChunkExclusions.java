package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/** The marked and the forced-unavailable chunks, whose union has {@link ChunkStates#EXCLUDED}. */
final class ChunkExclusions {
  private final ChunkStates chunks;
  private final HealthTree tree;
  private final IntSet marked = new IntOpenHashSet();
  private final IntSet forcedUnavailable = new IntOpenHashSet();

  ChunkExclusions(ChunkStates chunks, HealthTree tree) {
    this.chunks = chunks;
    this.tree = tree;
  }

  boolean isMarked(int chunkIndex) {
    return marked.contains(chunkIndex);
  }

  boolean isForcedUnavailable(int chunkIndex) {
    return forcedUnavailable.contains(chunkIndex);
  }

  void setMarked(int chunkIndex, boolean isMarked) {
    setMembership(marked, chunkIndex, isMarked);
  }

  void setForcedUnavailable(int chunkIndex, boolean isUnavailable) {
    setMembership(forcedUnavailable, chunkIndex, isUnavailable);
  }

  void clearMarks() {
    for (int chunkIndex : marked.toIntArray()) {
      setMarked(chunkIndex, false);
    }
  }

  void removeChunk(int chunkIndex) {
    marked.remove(chunkIndex);
    forcedUnavailable.remove(chunkIndex);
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
      boolean isExcluded = isMember || isMarked(chunkIndex) || isForcedUnavailable(chunkIndex);
      tree.setChunkState(chunkIndex, isExcluded ? state | ChunkStates.EXCLUDED : state);
    }
  }
}
