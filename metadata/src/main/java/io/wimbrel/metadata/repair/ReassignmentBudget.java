package io.wimbrel.metadata.repair;

import java.util.BitSet;

/**
 * Limits how often failed repairs move to another worker, which costs one more record read. Each
 * chunk may move once before its commit, and every two commits allow one further move. With the
 * reads to begin and to commit, that is at most 3.5 reads per repair between host events.
 */
final class ReassignmentBudget {
  private static final int COMMITS_PER_REASSIGNMENT = 2;

  private final BitSet reassignedChunks = new BitSet();
  private long unusedCommitCount;

  void recordCommit() {
    unusedCommitCount++;
  }

  /** Forgets a chunk that made progress or was deleted. */
  void removeChunk(int chunkIndex) {
    reassignedChunks.clear(chunkIndex);
  }

  /** Lets every chunk move once more, so that none loses health on a worker that always fails. */
  void handleHostEvent() {
    reassignedChunks.clear();
  }

  /** Returns whether the chunk's repair may move, and charges the budget if so. */
  boolean tryReassignChunk(int chunkIndex) {
    if (!reassignedChunks.get(chunkIndex)) {
      reassignedChunks.set(chunkIndex);
      return true;
    }
    if (unusedCommitCount < COMMITS_PER_REASSIGNMENT) {
      return false;
    }
    unusedCommitCount -= COMMITS_PER_REASSIGNMENT;
    return true;
  }
}
