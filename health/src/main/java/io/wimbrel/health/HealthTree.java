package io.wimbrel.health;

import static io.wimbrel.health.NodeTable.DIRECTORY;
import static io.wimbrel.health.NodeTable.FILE;
import static io.wimbrel.health.NodeTable.NO_NODE;
import static io.wimbrel.health.NodeTable.OWN_FILES;
import static io.wimbrel.health.NodeTable.ROOT_NODE;

import java.util.function.IntConsumer;

/**
 * Caches the true and the schedulable minimum of every file and directory.
 *
 * <p>A directory's children are its subdirectories and one node that holds its files. A file is
 * either one extent or the parent of several. A node that exceeds {@link #MAX_FAN_OUT} children
 * moves some into a group, so no update scans more than that many siblings.
 */
final class HealthTree {
  static final int MAX_FAN_OUT = 64;

  private final NodeTable nodes;
  private final ChunkStates chunks;
  private final ExtentMap extents = new ExtentMap();
  private final IntConsumer schedulableListener;

  /**
   * Creates an empty tree.
   *
   * @param schedulableListener receives each node, other than an extent, whose schedulable health
   *     changed; a child before its parent
   */
  HealthTree(NodeTable nodes, ChunkStates chunks, IntConsumer schedulableListener) {
    this.nodes = nodes;
    this.chunks = chunks;
    this.schedulableListener = schedulableListener;
  }

  int getDirectoryNode(int directoryIndex) {
    return directoryIndex == ShardHealth.ROOT
        ? ROOT_NODE
        : getCheckedNode(DIRECTORY, directoryIndex, true);
  }

  int getFileNode(int fileIndex) {
    return getCheckedNode(FILE, fileIndex, true);
  }

  int getFileIndex(int chunkIndex) {
    chunks.checkPresent(chunkIndex);
    return NodeTable.getIndex(findFile(extents.findExtent(chunkIndex)));
  }

  int findExtent(int chunkIndex) {
    return extents.findExtent(chunkIndex);
  }

  /** Returns the chunk index after the last one of extent. */
  int getExtentEnd(int extent) {
    return nodes.getFirst(extent) + nodes.getCount(extent);
  }

  int getTrueHealth(int node) {
    return Minima.getTrue(nodes.getMinima(node));
  }

  /** Returns the true health of every node of one kind, by index. */
  byte[] copyTrueHealth(int kind) {
    int indexCount = 0;
    for (int page = 0; page < nodes.getPageCount(); page++) {
      int firstNode = page << NodeTable.PAGE_SHIFT;
      if (nodes.hasPage(page) && NodeTable.getKind(firstNode) == kind) {
        indexCount = NodeTable.getIndex(firstNode) + NodeTable.PAGE_SIZE;
      }
    }
    byte[] health = new byte[indexCount];
    for (int index = 0; index < indexCount; index++) {
      int node = NodeTable.getNode(kind, index);
      health[index] = nodes.isAttached(node) ? (byte) getTrueHealth(node) : HealthCopy.ABSENT;
    }
    return health;
  }

  int getSchedulableMinimum() {
    return Minima.getSchedulable(nodes.getMinima(ROOT_NODE));
  }

  void addDirectory(int directoryIndex, int parentIndex) {
    int parent = getDirectoryNode(parentIndex);
    int directory = getCheckedNode(DIRECTORY, directoryIndex, false);
    int ownFiles = NodeTable.getNode(OWN_FILES, directoryIndex);
    nodes.initializeNode(directory);
    nodes.initializeNode(ownFiles);
    attachChild(parent, directory);
    attachChild(directory, ownFiles);
  }

  void removeDirectory(int directoryIndex) {
    int directory = getCheckedNode(DIRECTORY, directoryIndex, true);
    int ownFiles = NodeTable.getNode(OWN_FILES, directoryIndex);
    if (nodes.getParent(ownFiles) != directory
        || nodes.getCount(directory) != 1
        || nodes.getCount(ownFiles) != 0) {
      throw new IllegalArgumentException("directoryIndex " + directoryIndex + " is not empty");
    }
    removeChild(ownFiles);
    removeChild(directory);
  }

  void addFile(int fileIndex, int directoryIndex) {
    getCheckedNode(DIRECTORY, directoryIndex, true);
    int file = getCheckedNode(FILE, fileIndex, false);
    nodes.initializeNode(file);
    attachChild(NodeTable.getNode(OWN_FILES, directoryIndex), file);
  }

  void removeFile(int fileIndex) {
    int file = getFileNode(fileIndex);
    if (nodes.getCount(file) != 0) {
      throw new IllegalArgumentException("fileIndex " + fileIndex + " still has chunks");
    }
    removeChild(file);
  }

  void addChunk(int chunkIndex, int fileIndex, int state) {
    HealthOptions.checkRange("chunkIndex", chunkIndex, 0, ChunkStates.MAX_CHUNK_INDEX);
    if (chunks.isPresent(chunkIndex)) {
      throw new IllegalArgumentException("chunkIndex " + chunkIndex + " already exists");
    }
    int file = getFileNode(fileIndex);
    chunks.setState(chunkIndex, state);
    if (chunkIndex % ExtentMap.PAGE_SIZE != 0 && chunks.isPresent(chunkIndex - 1)) {
      int previous = extents.findExtent(chunkIndex - 1);
      if (findFile(previous) == file) {
        nodes.setExtent(previous, nodes.getFirst(previous), nodes.getCount(previous) + 1);
        propagateChange(previous, Minima.EMPTY, chunks.getMinima(state));
        return;
      }
    }
    addExtent(file, chunkIndex, 1);
  }

  void removeChunk(int chunkIndex) {
    int extent = extents.findExtent(chunkIndex);
    int first = nodes.getFirst(extent);
    int followingCount = first + nodes.getCount(extent) - chunkIndex - 1;
    if (chunkIndex == first) {
      extents.removeExtent(first);
      nodes.setExtent(extent, first + 1, followingCount);
      if (followingCount > 0) {
        extents.addExtent(first + 1, extent);
      }
    } else {
      if (followingCount > 0) {
        addExtent(findFile(extent), chunkIndex + 1, followingCount);
        extent = extents.findExtent(first);
      }
      nodes.setExtent(extent, first, chunkIndex - first);
    }
    chunks.setState(chunkIndex, ChunkStates.ABSENT);
    int oldMinima = nodes.getMinima(extent);
    nodes.setMinima(extent, scanChildren(extent, 0));
    propagateChange(nodes.getParent(extent), oldMinima, nodes.getMinima(extent));
    if (nodes.getCount(extent) == 0 && NodeTable.getKind(extent) != FILE) {
      removeChild(extent);
    }
  }

  void moveChunk(int chunkIndex, int fileIndex) {
    chunks.checkPresent(chunkIndex);
    if (getFileNode(fileIndex) != findFile(extents.findExtent(chunkIndex))) {
      int state = chunks.getState(chunkIndex);
      removeChunk(chunkIndex);
      addChunk(chunkIndex, fileIndex, state);
    }
  }

  void setChunkState(int chunkIndex, int state) {
    int oldMinima = chunks.getMinima(chunks.getState(chunkIndex));
    chunks.setState(chunkIndex, state);
    if (oldMinima != chunks.getMinima(state)) {
      propagateChange(extents.findExtent(chunkIndex), oldMinima, chunks.getMinima(state));
    }
  }

  ExtentChanges createExtentChanges(StateChange change) {
    return new ExtentChanges(nodes, chunks, extents, change);
  }

  /** Returns a chunk that has the schedulable health of subtree, which must have one. */
  int findWorstSchedulableChunk(int subtree) {
    int health = Minima.getSchedulable(nodes.getMinima(subtree));
    int node = subtree;
    while (!nodes.isExtent(node)) {
      node = nodes.getFirst(node);
      while (Minima.getSchedulable(nodes.getMinima(node)) != health) {
        node = nodes.getNextSibling(node);
        if (node == NO_NODE) {
          throw new IllegalStateException(
              "node %d has no descendant with its cached health %d".formatted(subtree, health));
        }
      }
    }
    int end = nodes.getFirst(node) + nodes.getCount(node);
    for (int chunkIndex = nodes.getFirst(node); chunkIndex < end; chunkIndex++) {
      if (Minima.getSchedulable(chunks.getMinima(chunks.getState(chunkIndex))) == health) {
        return chunkIndex;
      }
    }
    throw new IllegalStateException(
        "extent %d has no chunk with its cached health %d".formatted(node, health));
  }

  /** Recomputes every node from the chunk states, without notifying the listener. */
  void recomputeMinima() {
    new TreeSweep(nodes, chunks).recomputeMinima();
  }

  void writeCheckpoint(CheckpointWriter writer) {
    nodes.writeCheckpoint(writer);
  }

  void readCheckpoint(CheckpointReader reader) {
    nodes.readCheckpoint(reader);
    nodes
        .streamPageStarts()
        .forEach(firstNode -> {
          for (int i = 0; i < NodeTable.PAGE_SIZE; i++) {
            if (nodes.isExtent(firstNode + i)) {
              extents.addExtent(nodes.getFirst(firstNode + i), firstNode + i);
            }
          }
        });
    recomputeMinima();
  }

  private int getCheckedNode(int kind, int index, boolean expectedToExist) {
    String name = kind == FILE ? "fileIndex" : "directoryIndex";
    HealthOptions.checkRange(name, index, 0, NodeTable.MAX_INDEX);
    int node = NodeTable.getNode(kind, index);
    if (nodes.isAttached(node) != expectedToExist) {
      throw new IllegalArgumentException(
          name + " " + index + (expectedToExist ? " does not exist" : " already exists"));
    }
    return node;
  }

  int findFile(int extent) {
    int node = extent;
    while (NodeTable.getKind(node) != FILE) {
      node = nodes.getParent(node);
    }
    return node;
  }

  private void addExtent(int file, int firstChunkIndex, int chunkCount) {
    if (nodes.isExtent(file)) {
      moveExtentToChild(file);
    }
    int extent = file;
    if (nodes.getCount(file) > 0) {
      extent = nodes.allocateInternalNode();
      attachChild(file, extent);
    }
    nodes.setExtent(extent, firstChunkIndex, chunkCount);
    extents.addExtent(firstChunkIndex, extent);
    propagateChange(extent, Minima.EMPTY, chunks.scanMinima(firstChunkIndex, chunkCount));
  }

  private void moveExtentToChild(int file) {
    int firstChunkIndex = nodes.getFirst(file);
    int child = nodes.allocateInternalNode();
    nodes.setExtent(child, firstChunkIndex, nodes.getCount(file));
    nodes.setMinima(child, nodes.getMinima(file));
    extents.removeExtent(firstChunkIndex);
    extents.addExtent(firstChunkIndex, child);
    nodes.setExtent(file, 0, 0);
    nodes.linkChild(file, child);
  }

  /** Attaches a child that has no chunks yet. */
  private void attachChild(int parent, int child) {
    if (nodes.getCount(parent) == MAX_FAN_OUT) {
      groupChildren(parent);
    }
    nodes.linkChild(parent, child);
  }

  /** Moves the children of the most frequent level into a new group of the next level. */
  private void groupChildren(int parent) {
    int[] countByLevel = new int[NodeTable.MAX_LEVEL + 1];
    int level = 0;
    for (int child = nodes.getFirst(parent);
        child != NO_NODE;
        child = nodes.getNextSibling(child)) {
      if (++countByLevel[nodes.getLevel(child)] > countByLevel[level]) {
        level = nodes.getLevel(child);
      }
    }
    int group = nodes.allocateInternalNode();
    nodes.setLevel(group, Math.min(level + 1, NodeTable.MAX_LEVEL));
    int child = nodes.getFirst(parent);
    while (child != NO_NODE) {
      int next = nodes.getNextSibling(child);
      if (nodes.getLevel(child) == level) {
        nodes.unlinkChild(child);
        nodes.linkChild(group, child);
      }
      child = next;
    }
    nodes.setMinima(group, scanChildren(group, nodes.getMinima(parent)));
    nodes.linkChild(parent, group);
  }

  /** Frees a node that has no chunks. A group left with one child is replaced by that child. */
  private void removeChild(int child) {
    int parent = nodes.getParent(child);
    nodes.unlinkChild(child);
    nodes.freeNode(child);
    if (nodes.getLevel(parent) > 0 && nodes.getCount(parent) == 1) {
      nodes.unlinkChild(parent);
      nodes.linkChild(nodes.getParent(parent), nodes.getFirst(parent));
      nodes.freeNode(parent);
    }
  }

  /** Updates start and its ancestors after one child changed, until a node does not change. */
  void propagateChange(int start, int oldChildMinima, int newChildMinima) {
    int oldMinima = oldChildMinima;
    int newMinima = newChildMinima;
    for (int node = start; node != NO_NODE; node = nodes.getParent(node)) {
      int current = nodes.getMinima(node);
      int updated = Minima.combineMinima(current, newMinima);
      if (Minima.needsRescan(current, oldMinima, newMinima)) {
        updated = scanChildren(node, updated);
      }
      if (updated == current) {
        return;
      }
      nodes.setMinima(node, updated);
      if (Minima.getSchedulable(updated) != Minima.getSchedulable(current)
          && !nodes.isExtent(node)) {
        schedulableListener.accept(node);
      }
      oldMinima = current;
      newMinima = updated;
    }
  }

  /** Computes a node's minima from its children; it stops once they reach lowerBound. */
  private int scanChildren(int node, int lowerBound) {
    if (nodes.isExtent(node)) {
      return chunks.scanMinima(nodes.getFirst(node), nodes.getCount(node));
    }
    int minima = Minima.EMPTY;
    for (int child = nodes.getFirst(node);
        child != NO_NODE && minima != lowerBound;
        child = nodes.getNextSibling(child)) {
      minima = Minima.combineMinima(minima, nodes.getMinima(child));
    }
    return minima;
  }
}
