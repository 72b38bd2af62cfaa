package io.wimbrel.health;

/** Keeps {@link ChunkStates#MOVING} set on every chunk that exceeds the enforced provider cap. */
final class MisplacedChunks {
  private final HealthOptions options;
  private final ChunkStates chunks;
  private final RequiredCaps requiredCaps;

  /** 0 until the providers are known. */
  private int attainableCap;

  private int toleratedCap;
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

  void setToleratedCap(int cap) {
    toleratedCap = cap;
  }

  boolean isMisplaced(int chunkIndex) {
    return requiredCaps.getCap(chunkIndex) > enforcedCap;
  }

  /**
   * Enforces the greater of the attainable and the tolerated cap. It updates neither the tree nor
   * the flags of draining chunks, which it may clear.
   *
   * @return the change in the number of misplaced chunks
   */
  long enforceCap() {
    int oldCap = enforcedCap;
    enforcedCap = Math.max(getAttainableCap(), toleratedCap);
    long countChange =
        requiredCaps.countChunksAbove(enforcedCap) - requiredCaps.countChunksAbove(oldCap);
    if (countChange > 0) {
      changeFlags(enforcedCap, oldCap, StateChange.SET_MOVING);
    } else if (countChange < 0) {
      changeFlags(oldCap, enforcedCap, StateChange.CLEAR_MOVING);
    }
    return countChange;
  }

  /** Sets the flags that the end of a drain cleared. Returns false if no chunk is misplaced. */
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
        index -> chunks.setState(index, change.computeState(chunks.getState(index))));
  }
}
