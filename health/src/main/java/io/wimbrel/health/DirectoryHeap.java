package io.wimbrel.health;

import static io.wimbrel.health.NodeTable.NO_NODE;
import static io.wimbrel.health.NodeTable.ROOT_NODE;
import static io.wimbrel.health.ShardHealth.NO_HEALTH;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntConsumer;

/**
 * A fixed-capacity binary heap of directories, ordered by schedulable health, deeper first on ties.
 *
 * <p>An unexplored entry is a directory or a group of directories, keyed by its subtree. An
 * explored entry is a directory's own-files node. Every schedulable chunk lies under exactly one
 * entry; an empty heap stands for the unexplored root.
 */
final class DirectoryHeap {
  private static final int MAX_DEPTH = (1 << 24) - 1;

  private final NodeTable nodes;

  /** Health in bits 56 to 63, MAX_DEPTH minus depth in 32 to 55, the node in 0 to 31. */
  private final long[] entries;

  private final Int2IntOpenHashMap positionByNode = new Int2IntOpenHashMap();

  /** The entries that were replaced by their children. They count against the capacity. */
  private final Int2IntOpenHashMap depthByExpandedNode = new Int2IntOpenHashMap();

  private int size;

  DirectoryHeap(NodeTable nodes, int capacity) {
    this.nodes = nodes;
    entries = new long[capacity];
    positionByNode.defaultReturnValue(-1);
    depthByExpandedNode.defaultReturnValue(-1);
  }

  void resetToRoot() {
    size = 0;
    positionByNode.clear();
    depthByExpandedNode.clear();
  }

  /**
   * Passes the worst entry to chunkSelector up to maxCount times, while its health is at most
   * maxHealth. Each call must make one worst chunk of that subtree unschedulable.
   */
  void popEntries(int maxCount, int maxHealth, IntConsumer chunkSelector) {
    int count = 0;
    while (count < maxCount && getHealth(ROOT_NODE) <= Math.min(maxHealth, NO_HEALTH - 1)) {
      if (size == 0) {
        pushEntry(ROOT_NODE, 0);
      }
      int node = (int) entries[0];
      if (NodeTable.getKind(node) != NodeTable.OWN_FILES) {
        if (hasCapacity(nodes.getCount(node))) {
          expandFirstEntry();
          continue;
        }
        // The entry yields chunks unexplored, so a tree deeper than the capacity makes progress.
        resetToRoot();
      }
      for (int health = getHealth(node); count < maxCount && getHealth(node) == health; count++) {
        chunkSelector.accept(node);
      }
    }
  }

  /** Re-keys, removes or adds the entry of a node whose schedulable health changed. */
  void updateEntry(int node) {
    if (size == 0 && depthByExpandedNode.isEmpty()) {
      return;
    }
    int position = positionByNode.get(node);
    if (getHealth(node) == NO_HEALTH) {
      depthByExpandedNode.remove(node);
      if (position >= 0) {
        removeEntry(position);
      }
    } else if (position >= 0) {
      siftEntry(position, packEntry(node, getDepth(entries[position])));
    } else {
      int parentDepth = depthByExpandedNode.get(nodes.getParent(node));
      if (parentDepth >= 0 && !depthByExpandedNode.containsKey(node)) {
        if (hasCapacity(1)) {
          pushEntry(node, parentDepth + 1);
        } else {
          resetToRoot();
        }
      }
    }
  }

  private void expandFirstEntry() {
    int node = (int) entries[0];
    int depth = getDepth(entries[0]);
    removeEntry(0);
    depthByExpandedNode.put(node, depth);
    for (int child = nodes.getFirst(node); child != NO_NODE; child = nodes.getNextSibling(child)) {
      if (getHealth(child) != NO_HEALTH) {
        pushEntry(child, depth + 1);
      }
    }
  }

  private boolean hasCapacity(int entryCount) {
    return size + depthByExpandedNode.size() + entryCount <= entries.length;
  }

  private int getHealth(int node) {
    return Minima.getSchedulable(nodes.getMinima(node));
  }

  private static int getDepth(long entry) {
    return MAX_DEPTH - ((int) (entry >>> 32) & MAX_DEPTH);
  }

  private long packEntry(int node, int depth) {
    return (long) getHealth(node) << 56 | (long) Math.max(0, MAX_DEPTH - depth) << 32 | node;
  }

  private void pushEntry(int node, int depth) {
    size++;
    siftEntry(size - 1, packEntry(node, depth));
  }

  private void removeEntry(int position) {
    positionByNode.remove((int) entries[position]);
    size--;
    if (position < size) {
      siftEntry(position, entries[size]);
    }
  }

  /** Stores entry at start, then moves it up or down until the heap is ordered. */
  private void siftEntry(int start, long entry) {
    int position = start;
    while (position > 0 && entry < entries[(position - 1) / 2]) {
      storeEntry(position, entries[(position - 1) / 2]);
      position = (position - 1) / 2;
    }
    for (int child = 2 * position + 1; child < size; child = 2 * position + 1) {
      int smaller = child + 1 < size && entries[child + 1] < entries[child] ? child + 1 : child;
      if (entry <= entries[smaller]) {
        break;
      }
      storeEntry(position, entries[smaller]);
      position = smaller;
    }
    storeEntry(position, entry);
  }

  private void storeEntry(int position, long entry) {
    entries[position] = entry;
    positionByNode.put((int) entry, position);
  }
}
