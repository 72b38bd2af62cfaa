package io.wimbrel.health;

import java.util.BitSet;

/**
 * Keeps {@link ChunkStates#MOVING} set on every chunk that exceeds the enforced provider cap,
 * unless its move is postponed.
 */
final class MisplacedChunks {
  private final HealthOptions options;
  private final ChunkStates chunks;
  private final RequiredCaps requiredCaps;
  private final BitSet postponed = new BitSet();

  /** 0 until the providers are known. */
  private int attainableCap;

  private boolean allPostponed;
  private int enforcedCap;

  MisplacedChunks(HealthOptions options, ChunkStates chunks, RequiredCaps requiredCaps) {
    this.options = options;
    this.chunks = chunks;
    this.requiredCaps = requiredCaps;
    enforcedCap = options.maxPiecesPerProvider();
  }

  boolean hasProviders() {
    return attainableCap > 0;
  }

  int getAttainableCap() {
    return Math.max(options.maxPiecesPerProvider(), attainableCap);
  }

  void setAttainableCap(int cap) {
    attainableCap = cap;
  }

  void setPostponed(int chunkIndex, boolean isPostponed) {
    postponed.set(chunkIndex, isPostponed);
  }

  void postponeAll() {
    allPostponed = true;
  }

  boolean areAllPostponed() {
    return allPostponed;
  }

  /** Ends every postponement, and returns whether {@link #restoreFlags} is needed. */
  boolean resumeAll() {
    boolean flagsCleared = !postponed.isEmpty();
    postponed.clear();
    allPostponed = false;
    return flagsCleared;
  }

  boolean needsMove(int chunkIndex) {
    return requiredCaps.getCap(chunkIndex) > enforcedCap && !postponed.get(chunkIndex);
  }

  /**
   * Enforces the attainable cap, or none while all moves are postponed or required caps are stale.
   * It updates neither the tree nor the flags of draining chunks, which it may clear.
   *
   * @return the change in the number of misplaced chunks
   */
  long enforceCap(boolean stale) {
    int oldCap = enforcedCap;
    enforcedCap = Math.max(getAttainableCap(), allPostponed || stale ? options.totalPieces() : 0);
    long countChange =
        requiredCaps.countChunksAbove(enforcedCap) - requiredCaps.countChunksAbove(oldCap);
    if (countChange > 0) {
      changeFlags(enforcedCap, oldCap, StateChange.SET_MOVING);
    } else if (countChange < 0) {
      changeFlags(oldCap, enforcedCap, StateChange.CLEAR_MOVING);
    }
    return countChange;
  }

  /**
   * Sets the flags that a postponement or the end of a drain cleared. Returns false if no chunk is
   * misplaced.
   */
  boolean restoreFlags() {
    if (requiredCaps.countChunksAbove(enforcedCap) == 0) {
      return false;
    }
    changeFlags(enforcedCap, Integer.MAX_VALUE, StateChange.SET_MOVING);
    return true;
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(attainableCap, enforcedCap);
    requiredCaps.writeCheckpoint(writer);
  }

  void readCheckpoint(CheckpointReader reader) {
    int[] caps = reader.readInts();
    attainableCap = caps[0];
    enforcedCap = caps[1];
    requiredCaps.readCheckpoint(reader);
  }

  private void changeFlags(int lowerCap, int upperCap, StateChange change) {
    requiredCaps.visitChunks(
        lowerCap,
        upperCap,
        index -> {
          if (!postponed.get(index)) {
            chunks.setState(index, change.computeState(chunks.getState(index)));
          }
        });
  }
}
