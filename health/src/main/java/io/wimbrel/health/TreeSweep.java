package io.wimbrel.health;

import static io.wimbrel.health.NodeTable.PAGE_SIZE;

import java.util.stream.IntStream;

/**
 * Recomputes every node from the chunk states. It visits nodes in memory order and pushes minima
 * upward, so no load depends on a sibling pointer and pages can be processed concurrently.
 */
record TreeSweep(NodeTable nodes, ChunkStates chunks) {
  private static final int BATCH_SIZE = 512;

  void recomputeMinima() {
    streamPages().forEach(this::scanExtents);
    streamPages().forEach(this::lowerAncestors);
  }

  private IntStream streamPages() {
    return chunks.getTaskCount() > 1
        ? nodes.streamPageStarts().parallel()
        : nodes.streamPageStarts();
  }

  /** Sets the minima of each extent in a page, and empties those of the other nodes. */
  private void scanExtents(int firstNode) {
    // The first loop stores placeholders. It is short, so the cache misses of its loads overlap.
    for (int i = 0; i < PAGE_SIZE; i++) {
      int node = firstNode + i;
      nodes.setMinima(
          node, nodes.isExtent(node) ? chunks.getState(nodes.getFirst(node)) : Minima.EMPTY);
    }
    for (int i = 0; i < PAGE_SIZE; i++) {
      int node = firstNode + i;
      if (nodes.isExtent(node)) {
        nodes.setMinima(node, chunks.scanMinima(nodes.getFirst(node), nodes.getCount(node)));
      }
    }
  }

  /** Pushes the minima of a page's extents upward, one tree level at a time. */
  private void lowerAncestors(int firstNode) {
    int[] targets = new int[BATCH_SIZE];
    int[] minima = new int[BATCH_SIZE];
    for (int start = 0; start < PAGE_SIZE; start += BATCH_SIZE) {
      int count = 0;
      for (int i = start; i < start + BATCH_SIZE; i++) {
        targets[count] = nodes.getParent(firstNode + i);
        minima[count] = nodes.getMinima(firstNode + i);
        count += nodes.isExtent(firstNode + i) ? 1 : 0;
      }
      while (count > 0) {
        count = applyUpdates(targets, minima, dropRedundantUpdates(targets, minima, count));
      }
    }
  }

  /** Keeps the updates that lower their target. It has no branch, so its cache misses overlap. */
  private int dropRedundantUpdates(int[] targets, int[] minima, int count) {
    for (int i = 0; i < count; i++) {
      minima[i] |= nodes.getMinima(targets[i]) << 16;
    }
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int current = minima[i] >>> 16;
      int lowered = Minima.combineMinima(current, minima[i]);
      targets[keptCount] = targets[i];
      minima[keptCount] = lowered;
      keptCount += (lowered - current) >>> 31;
    }
    return keptCount;
  }

  /** Applies the updates, and replaces each one that lowered its target with one for the parent. */
  private int applyUpdates(int[] targets, int[] minima, int count) {
    int nextCount = 0;
    int combined = Minima.EMPTY;
    for (int i = 0; i < count; i++) {
      int target = targets[i];
      combined = Minima.combineMinima(combined, minima[i]);
      if (i + 1 < count && targets[i + 1] == target) {
        continue;
      }
      if (nodes.lowerMinima(target, combined) && target != NodeTable.ROOT_NODE) {
        targets[nextCount] = nodes.getParent(target);
        minima[nextCount++] = combined;
      }
      combined = Minima.EMPTY;
    }
    return nextCount;
  }
}
