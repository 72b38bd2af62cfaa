package io.wimbrel.health;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Keeps {@link ChunkStates#MOVING} set on every chunk that exceeds an enforced cap, unless its move
 * is postponed.
 */
final class MisplacedChunks {
  /** Caps that omit every level, and that no chunk exceeds. */
  private static final int[] NO_CAPS = {};

  private final HealthOptions options;
  private final ChunkStates chunks;
  private final RequiredCaps requiredCaps;
  private final BitSet postponed = new BitSet();

  /** By level; 0 while a level has no domains. */
  private final int[] attainableCaps;

  private boolean allPostponed;
  private int[] enforcedCaps;

  MisplacedChunks(HealthOptions options, ChunkStates chunks, RequiredCaps requiredCaps) {
    this.options = options;
    this.chunks = chunks;
    this.requiredCaps = requiredCaps;
    attainableCaps = new int[options.capSteps().size()];
    enforcedCaps = computeCaps(0);
  }

  /** Returns the number of levels up to the last one that has domains. */
  int countKnownLevels() {
    int levelCount = attainableCaps.length;
    while (levelCount > 0 && attainableCaps[levelCount - 1] == 0) {
      levelCount--;
    }
    return levelCount;
  }

  void setAttainableCaps(int... caps) {
    Arrays.setAll(attainableCaps, level -> level < caps.length ? caps[level] : 0);
  }

  boolean isMisplaced(int chunkIndex) {
    return requiredCaps.exceedsCaps(chunkIndex, attainableCaps);
  }

  long countMisplacedChunks() {
    return requiredCaps.countChunks(attainableCaps, NO_CAPS);
  }

  DomainSpread getSpread(int level) {
    int lowestCap = options.getLowestCap(level);
    int attainableCap = Math.max(lowestCap, attainableCaps[level]);
    return new DomainSpread(
        attainableCap,
        countChunksAboveCap(level, attainableCap),
        countChunksAboveCap(level, lowestCap),
        countChunksAboveCap(level, getReadableCap()),
        countChunksAboveCap(level, getMarginCap()));
  }

  int[] listDependentChunks(int level, int margin, int fromChunkIndex, int maxCount) {
    return requiredCaps.listChunks(
        limitLevel(level, getReadableCap() - margin), fromChunkIndex, maxCount);
  }

  private int getMarginCap() {
    return chunks.getRepairThreshold() + 1 - options.dataPieces();
  }

  private int getReadableCap() {
    return options.totalPieces() - options.dataPieces();
  }

  private long countChunksAboveCap(int level, int cap) {
    return requiredCaps.countChunks(limitLevel(level, cap), NO_CAPS);
  }

  /** Returns caps that limit only level. */
  private int[] limitLevel(int level, int cap) {
    int[] caps = computeCaps(Integer.MAX_VALUE);
    caps[level] = cap;
    return caps;
  }

  /** Returns the attainable caps, raised to minCap. */
  private int[] computeCaps(int minCap) {
    return IntStream.range(0, attainableCaps.length)
        .map(
            level -> Math.max(minCap, Math.max(options.getLowestCap(level), attainableCaps[level])))
        .toArray();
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

  int getFlag(int chunkIndex) {
    return needsMove(chunkIndex) ? ChunkStates.MOVING : 0;
  }

  boolean needsMove(int chunkIndex) {
    return requiredCaps.exceedsCaps(chunkIndex, enforcedCaps) && !postponed.get(chunkIndex);
  }

  /** Whether a change of the enforced caps has set flags, and whether it has cleared any. */
  record FlagChanges(boolean set, boolean cleared) {}

  /**
   * Enforces the attainable caps, or none while all moves are postponed or required caps are stale.
   * It updates neither the tree nor the flags of draining chunks, which it may clear.
   */
  FlagChanges enforceCaps(boolean stale) {
    int[] oldCaps = enforcedCaps;
    enforcedCaps = computeCaps(allPostponed || stale ? options.totalPieces() : 0);
    return new FlagChanges(
        changeFlags(enforcedCaps, oldCaps, StateChange.SET_MOVING),
        changeFlags(oldCaps, enforcedCaps, StateChange.CLEAR_MOVING));
  }

  /**
   * Sets the flags that a postponement or the end of a drain cleared. Returns false if no chunk is
   * misplaced.
   */
  boolean restoreFlags() {
    return changeFlags(enforcedCaps, NO_CAPS, StateChange.SET_MOVING);
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(
        IntStream.range(0, countKnownLevels())
            .flatMap(level -> IntStream.of(attainableCaps[level], enforcedCaps[level]))
            .toArray());
    requiredCaps.writeCheckpoint(writer, countKnownLevels());
  }

  void readCheckpoint(CheckpointReader reader) {
    int[] caps = reader.readInts();
    int levelCount = caps.length / 2;
    requiredCaps.readCheckpoint(reader, levelCount);
    for (int level = 0; level < levelCount; level++) {
      attainableCaps[level] = caps[2 * level];
      enforcedCaps[level] = caps[2 * level + 1];
    }
  }

  /** Returns whether any chunk exceeds lowerCaps and meets upperCaps. */
  private boolean changeFlags(int[] lowerCaps, int[] upperCaps, StateChange change) {
    if (requiredCaps.countChunks(lowerCaps, upperCaps) == 0) {
      return false;
    }
    requiredCaps.visitChunks(
        lowerCaps,
        upperCaps,
        index -> {
          if (!postponed.get(index)) {
            chunks.setState(index, change.computeState(chunks.getState(index)));
          }
        });
    return true;
  }
}
