package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * One task's share of a small batch of host events. It changes chunks and their extents, which no
 * other task shares, and records the extents whose parents must change afterwards.
 */
final class ExtentChanges implements ListScan.ChunkVisitor {
  private static final int BATCH_SIZE = 128;
  private static final int PREFETCHED_SIBLING_COUNT = 4;

  private final NodeTable nodes;
  private final ChunkStates chunks;
  private final ExtentMap extents;
  private final StateChange change;
  private final int[] countByOldState = new int[ChunkStates.STATE_COUNT];
  private final IntArrayList changedExtents = new IntArrayList();
  private final IntArrayList oldExtentMinima = new IntArrayList();
  private final int[] batchNodes = new int[BATCH_SIZE];
  private final int[] prefetchedValues = new int[BATCH_SIZE];

  ExtentChanges(NodeTable nodes, ChunkStates chunks, ExtentMap extents, StateChange change) {
    this.nodes = nodes;
    this.chunks = chunks;
    this.extents = extents;
    this.change = change;
  }

  @Override
  public void visitChunks(int[] chunkIndexes, int count) {
    for (int start = 0; start < count; start += BATCH_SIZE) {
      int batchCount = Math.min(BATCH_SIZE, count - start);
      findExtents(chunkIndexes, start, batchCount);
      prefetchAncestors(batchCount, 1);
      for (int i = 0; i < batchCount; i++) {
        changeChunk(chunkIndexes[start + i], batchNodes[i]);
      }
    }
  }

  /**
   * Updates the state counts and the ancestors. Call it on one thread, after all tasks have ended.
   */
  void propagateChanges(HealthTree tree) {
    chunks.moveCounts(countByOldState, change);
    for (int start = 0; start < changedExtents.size(); start += BATCH_SIZE) {
      propagateBatch(tree, start, Math.min(BATCH_SIZE, changedExtents.size() - start));
    }
  }

  private void propagateBatch(HealthTree tree, int start, int count) {
    changedExtents.getElements(start, batchNodes, 0, count);
    prefetchAncestors(count, 2);
    if (change.healthDelta() > 0) {
      prefetchSiblings(count);
    }
    for (int i = 0; i < count; i++) {
      int extent = batchNodes[i];
      tree.propagateChange(
          nodes.getParent(extent), oldExtentMinima.getInt(start + i), nodes.getMinima(extent));
    }
  }

  private void findExtents(int[] chunkIndexes, int start, int count) {
    for (int i = 0; i < count; i++) {
      int chunkIndex = chunkIndexes[start + i];
      prefetchedValues[i] = chunks.getState(chunkIndex) + extents.prefetchPage(chunkIndex);
    }
    for (int i = 0; i < count; i++) {
      batchNodes[i] = extents.findExtent(chunkIndexes[start + i]);
    }
  }

  /**
   * Loads the batch's nodes and levelCount levels of ancestors into the cache. The loads within
   * each loop are independent, so their misses overlap; in propagation each waits for the previous
   * one.
   */
  private void prefetchAncestors(int count, int levelCount) {
    System.arraycopy(batchNodes, 0, prefetchedValues, 0, count);
    for (int level = 0; level <= levelCount; level++) {
      for (int i = 0; i < count; i++) {
        prefetchedValues[i] = nodes.getParent(prefetchedValues[i]);
      }
    }
  }

  /** A rescan follows a linked list, and usually ends within the first few siblings. */
  private void prefetchSiblings(int count) {
    for (int i = 0; i < count; i++) {
      prefetchedValues[i] = nodes.getFirst(nodes.getParent(batchNodes[i]));
    }
    for (int step = 0; step < PREFETCHED_SIBLING_COUNT; step++) {
      for (int i = 0; i < count; i++) {
        prefetchedValues[i] = nodes.getNextSibling(prefetchedValues[i]);
      }
    }
  }

  private void changeChunk(int chunkIndex, int extent) {
    byte[] states = chunks.getPage(chunkIndex >>> ChunkStates.PAGE_SHIFT);
    int offset = chunkIndex & (ChunkStates.PAGE_SIZE - 1);
    int oldState = states[offset] & 0xFF;
    int newState = change.computeState(oldState);
    states[offset] = (byte) newState;
    countByOldState[oldState]++;
    int oldMinima = nodes.getMinima(extent);
    int newMinima =
        Minima.needsRescan(oldMinima, chunks.getMinima(oldState), chunks.getMinima(newState))
            ? chunks.scanMinima(nodes.getFirst(extent), nodes.getCount(extent))
            : Minima.combineMinima(oldMinima, chunks.getMinima(newState));
    if (newMinima == oldMinima) {
      return;
    }
    nodes.setMinima(extent, newMinima);
    int parentMinima = nodes.getMinima(nodes.getParent(extent));
    if (Minima.combineMinima(parentMinima, newMinima) != parentMinima
        || Minima.needsRescan(parentMinima, oldMinima, newMinima)) {
      changedExtents.add(extent);
      oldExtentMinima.add(oldMinima);
    }
  }
}
