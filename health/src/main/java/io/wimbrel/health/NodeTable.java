package io.wimbrel.health;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Storage of tree nodes, 16 bytes each, in pages of one kind. A node id encodes the kind and the
 * caller's index, so no table maps between them.
 */
final class NodeTable {
  /** The root, groups that bound the fan-out, and the extents of files that have several. */
  static final int INTERNAL = 0;

  static final int FILE = 1;
  static final int DIRECTORY = 2;

  /** The child of a directory that holds its files; it has the directory's index. */
  static final int OWN_FILES = 3;

  static final int NO_NODE = 0;
  static final int ROOT_NODE = 1;
  static final int MAX_INDEX = (1 << 29) - 1;
  static final int PAGE_SHIFT = 12;
  static final int PAGE_SIZE = 1 << PAGE_SHIFT;
  static final int MAX_LEVEL = 31;

  private static final int KIND_BITS = 2;
  private static final int PARENT = 0;
  private static final int FIRST = 1;
  private static final int NEXT = 2;

  /** Minima in bits 0 to 15, count in 16 to 25, level in 26 to 30, extent flag in 31. */
  private static final int PACKED = 3;

  private static final int FIELD_COUNT = 4;
  private static final int[] NO_PAGE = {};
  private static final VarHandle FIELD = MethodHandles.arrayElementVarHandle(int[].class);

  private int[][] pages = new int[0][];
  private int nextInternalIndex = ROOT_NODE + 1;
  private int firstFreeNode = NO_NODE;

  NodeTable() {
    initializeNode(ROOT_NODE);
  }

  static int getNode(int kind, int index) {
    return ((index >>> PAGE_SHIFT << KIND_BITS | kind) << PAGE_SHIFT) | (index & (PAGE_SIZE - 1));
  }

  static int getKind(int node) {
    return (node >>> PAGE_SHIFT) & ((1 << KIND_BITS) - 1);
  }

  static int getIndex(int node) {
    return (node >>> (PAGE_SHIFT + KIND_BITS) << PAGE_SHIFT) | (node & (PAGE_SIZE - 1));
  }

  int getPageCount() {
    return pages.length;
  }

  /** Returns the first node of each allocated page. */
  IntStream streamPageStarts() {
    return IntStream.range(0, pages.length).filter(this::hasPage).map(page -> page << PAGE_SHIFT);
  }

  boolean hasPage(int pageIndex) {
    return pageIndex < pages.length && pages[pageIndex].length > 0;
  }

  void prefetchPage(int firstNode, Prefetcher prefetcher) {
    prefetcher.prefetchInts(pages[firstNode >>> PAGE_SHIFT]);
  }

  boolean isAttached(int node) {
    return hasPage(node >>> PAGE_SHIFT) && getParent(node) != NO_NODE;
  }

  /** Makes node an empty, unattached node. */
  void initializeNode(int node) {
    int pageIndex = node >>> PAGE_SHIFT;
    if (pageIndex >= pages.length) {
      int oldCount = pages.length;
      pages = Arrays.copyOf(pages, pageIndex + 1);
      Arrays.fill(pages, oldCount, pages.length, NO_PAGE);
    }
    if (!hasPage(pageIndex)) {
      pages[pageIndex] = new int[PAGE_SIZE * FIELD_COUNT];
    }
    setField(node, PARENT, NO_NODE);
    setField(node, FIRST, NO_NODE);
    setField(node, NEXT, NO_NODE);
    setField(node, PACKED, Minima.EMPTY);
  }

  int allocateInternalNode() {
    int node = firstFreeNode;
    if (node == NO_NODE) {
      HealthOptions.checkRange("internal node count", nextInternalIndex, 0, MAX_INDEX);
      node = getNode(INTERNAL, nextInternalIndex++);
    } else {
      firstFreeNode = getNextSibling(node);
    }
    initializeNode(node);
    return node;
  }

  void freeNode(int node) {
    initializeNode(node);
    if (getKind(node) == INTERNAL) {
      setField(node, NEXT, firstFreeNode);
      firstFreeNode = node;
    }
  }

  /** Prepends child to the children of parent, without changing minima. */
  void linkChild(int parent, int child) {
    setField(child, PARENT, parent);
    setField(child, NEXT, getFirst(parent));
    setField(parent, FIRST, child);
    setCount(parent, getCount(parent) + 1);
  }

  /** Removes child from the children of its parent, without changing minima. */
  void unlinkChild(int child) {
    int parent = getParent(child);
    int previous = getFirst(parent);
    if (previous == child) {
      setField(parent, FIRST, getNextSibling(child));
    } else {
      while (getNextSibling(previous) != child) {
        previous = getNextSibling(previous);
      }
      setField(previous, NEXT, getNextSibling(child));
    }
    setCount(parent, getCount(parent) - 1);
  }

  /** Makes node an extent, or a node without children if chunkCount is 0. */
  void setExtent(int node, int firstChunkIndex, int chunkCount) {
    setField(node, FIRST, chunkCount == 0 ? NO_NODE : firstChunkIndex);
    setCount(node, chunkCount);
    setBits(node, 31, 1, chunkCount == 0 ? 0 : 1);
  }

  /** Returns whether the node's children are consecutive chunks instead of nodes. */
  boolean isExtent(int node) {
    return getField(node, PACKED) < 0;
  }

  int getParent(int node) {
    return getField(node, PARENT);
  }

  /** Returns the first child node, or the first chunk index of an extent. */
  int getFirst(int node) {
    return getField(node, FIRST);
  }

  int getNextSibling(int node) {
    return getField(node, NEXT);
  }

  /** Returns the number of child nodes, or the chunk count of an extent. */
  int getCount(int node) {
    return (getField(node, PACKED) >>> 16) & 0x3FF;
  }

  /** Returns the nesting level of a group, and 0 for any other node. */
  int getLevel(int node) {
    return (getField(node, PACKED) >>> 26) & MAX_LEVEL;
  }

  void setLevel(int node, int level) {
    setBits(node, 26, MAX_LEVEL, level);
  }

  int getMinima(int node) {
    return getField(node, PACKED) & 0xFFFF;
  }

  void setMinima(int node, int minima) {
    setBits(node, 0, 0xFFFF, minima);
  }

  /**
   * Copies consecutive nodes of one page into the arrays. Other nodes than extents yield 0 chunks.
   */
  void readExtents(int firstNode, int[] firstChunks, int[] chunkCounts, int[] parents) {
    int[] page = pages[firstNode >>> PAGE_SHIFT];
    int start = (firstNode & (PAGE_SIZE - 1)) * FIELD_COUNT;
    for (int i = 0; i < parents.length; i++) {
      int packed = page[start + i * FIELD_COUNT + PACKED];
      int extentMask = packed >> 31;
      firstChunks[i] = page[start + i * FIELD_COUNT + FIRST] & extentMask;
      chunkCounts[i] = (packed >>> 16) & 0x3FF & extentMask;
      parents[i] = page[start + i * FIELD_COUNT + PARENT];
    }
  }

  /** Sets the minima of consecutive nodes of one page. */
  void writeMinima(int firstNode, int[] minima) {
    int[] page = pages[firstNode >>> PAGE_SHIFT];
    int start = (firstNode & (PAGE_SIZE - 1)) * FIELD_COUNT + PACKED;
    for (int i = 0; i < minima.length; i++) {
      page[start + i * FIELD_COUNT] = (page[start + i * FIELD_COUNT] & ~0xFFFF) | minima[i];
    }
  }

  /** Atomically lowers the node's minima to at most minima, and returns whether they changed. */
  boolean lowerMinima(int node, int minima) {
    int[] page = pages[node >>> PAGE_SHIFT];
    int offset = (node & (PAGE_SIZE - 1)) * FIELD_COUNT + PACKED;
    while (true) {
      int current = page[offset];
      int lowered = (current & ~0xFFFF) | Minima.combineMinima(current, minima);
      if (lowered == current || FIELD.compareAndSet(page, offset, current, lowered)) {
        return lowered != current;
      }
    }
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(nextInternalIndex, firstFreeNode, pages.length);
    for (int[] page : pages) {
      writer.writeInts(page);
    }
  }

  void readCheckpoint(CheckpointReader reader) {
    int[] header = reader.readInts();
    nextInternalIndex = header[0];
    firstFreeNode = header[1];
    pages = new int[header[2]][];
    Arrays.setAll(pages, _ -> reader.readInts());
  }

  private void setCount(int node, int count) {
    setBits(node, 16, 0x3FF, count);
  }

  private void setBits(int node, int shift, int mask, int value) {
    setField(node, PACKED, (getField(node, PACKED) & ~(mask << shift)) | (value << shift));
  }

  private int getField(int node, int field) {
    return pages[node >>> PAGE_SHIFT][(node & (PAGE_SIZE - 1)) * FIELD_COUNT + field];
  }

  private void setField(int node, int field, int value) {
    pages[node >>> PAGE_SHIFT][(node & (PAGE_SIZE - 1)) * FIELD_COUNT + field] = value;
  }
}
