package io.wimbrel.health;

import static io.wimbrel.health.NodeTable.PAGE_SHIFT;
import static io.wimbrel.health.NodeTable.PAGE_SIZE;

import java.util.Arrays;

/**
 * Recomputes every node from the chunk states. It visits nodes in memory order and pushes minima
 * upward, so no load depends on a sibling pointer and pages can be processed concurrently.
 *
 * <p>Most nodes are files with one extent. Each task combines their minima in a private table of 2
 * bytes per possible parent, which stays in the cache and needs no atomic updates.
 */
record TreeSweep(NodeTable nodes, ChunkStates chunks) {
  void recomputeMinima() {
    int[] pageStarts = nodes.streamPageStarts().toArray();
    int taskCount = chunks.getTaskCount();
    char[][][] tables = new char[taskCount][][];
    ParallelTasks.runTasks(
        taskCount,
        task -> {
          tables[task] = createParentTable(pageStarts);
          var scanner = new PageScanner(nodes, chunks, tables[task]);
          for (int i = pageStarts.length * task / taskCount;
              i < pageStarts.length * (task + 1) / taskCount;
              i++) {
            scanner.scanPage(pageStarts[i]);
          }
        });
    ParallelTasks.runTasks(
        taskCount,
        task -> {
          for (int i = task; i < pageStarts.length; i += taskCount) {
            if (NodeTable.getKind(pageStarts[i]) == NodeTable.INTERNAL) {
              propagateExtents(pageStarts[i]);
            }
          }
          for (int firstNode : pageStarts) {
            if (canBeFileParent(firstNode)) {
              propagateTablePage(firstNode, tables[task][firstNode >>> PAGE_SHIFT]);
            }
          }
        });
  }

  private static boolean canBeFileParent(int node) {
    return NodeTable.getKind(node) == NodeTable.INTERNAL
        || NodeTable.getKind(node) == NodeTable.OWN_FILES;
  }

  private char[][] createParentTable(int[] pageStarts) {
    char[][] table = new char[nodes.getPageCount()][];
    for (int firstNode : pageStarts) {
      if (canBeFileParent(firstNode)) {
        table[firstNode >>> PAGE_SHIFT] = new char[PAGE_SIZE];
        Arrays.fill(table[firstNode >>> PAGE_SHIFT], (char) Minima.EMPTY);
      }
    }
    return table;
  }

  private static void lowerParents(int[] parents, int[] minima, char[][] table) {
    // An unattached file has empty minima and NO_NODE as its parent, which is in the root's page.
    for (int i = 0; i < parents.length; i++) {
      char[] page = table[parents[i] >>> PAGE_SHIFT];
      int offset = parents[i] & (PAGE_SIZE - 1);
      page[offset] = (char) Minima.combineMinima(page[offset], minima[i]);
    }
  }

  private void propagateExtents(int firstNode) {
    for (int i = 0; i < PAGE_SIZE; i++) {
      if (nodes.isExtent(firstNode + i)) {
        lowerAncestors(nodes.getParent(firstNode + i), nodes.getMinima(firstNode + i));
      }
    }
  }

  private void propagateTablePage(int firstNode, char[] minima) {
    for (int i = 0; i < PAGE_SIZE; i++) {
      if (minima[i] != Minima.EMPTY) {
        lowerAncestors(firstNode + i, minima[i]);
      }
    }
  }

  /** Lowers start and its ancestors to at most minima, until a node does not change. */
  private void lowerAncestors(int start, int minima) {
    int node = start;
    while (node != NodeTable.NO_NODE && nodes.lowerMinima(node, minima)) {
      node = nodes.getParent(node);
    }
  }

  /** One task's batch arrays and parent table. */
  private static final class PageScanner {
    private final NodeTable nodes;
    private final ExtentScanner extents;
    private final char[][] table;
    private final int[] parents = new int[ExtentScanner.BATCH_SIZE];
    private final Prefetcher prefetcher = new Prefetcher();

    PageScanner(NodeTable nodes, ChunkStates chunks, char[][] table) {
      this.nodes = nodes;
      this.table = table;
      extents = new ExtentScanner(chunks);
    }

    void scanPage(int firstNode) {
      nodes.prefetchPage(firstNode, prefetcher);
      nodes.readExtents(firstNode, extents.firstChunks, extents.chunkCounts, parents);
      int[] minima = extents.computeMinima();
      nodes.writeMinima(firstNode, minima);
      if (NodeTable.getKind(firstNode) == NodeTable.FILE) {
        lowerParents(parents, minima, table);
      }
    }
  }
}
