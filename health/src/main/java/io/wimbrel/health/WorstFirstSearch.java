package io.wimbrel.health;

import static io.wimbrel.health.NodeTable.DIRECTORY;
import static io.wimbrel.health.NodeTable.FILE;
import static io.wimbrel.health.NodeTable.NO_NODE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Read-only best-first listings by true health. Their cost depends on the result, not the tree. */
final class WorstFirstSearch {
  private final NodeTable nodes;
  private final ChunkStates chunks;

  WorstFirstSearch(NodeTable nodes, ChunkStates chunks) {
    this.nodes = nodes;
    this.chunks = chunks;
  }

  List<NodeHealth> listChildren(int directory, int maxCount) {
    IntPredicate isChild =
        node ->
            node != directory
                && (NodeTable.getKind(node) == FILE || NodeTable.getKind(node) == DIRECTORY);
    return describeNodes(
        new Traversal(ShardHealth.NO_HEALTH, isChild).streamItems(directory), maxCount);
  }

  List<NodeHealth> listFiles(int maxCount, int maxHealth) {
    var traversal = new Traversal(maxHealth, node -> NodeTable.getKind(node) == FILE);
    return describeNodes(traversal.streamItems(NodeTable.ROOT_NODE), maxCount);
  }

  Stream<ChunkHealth> streamChunks(int subtree, int maxHealth) {
    return new Traversal(maxHealth, _ -> false)
        .streamItems(subtree)
        .mapToObj(item -> new ChunkHealth(~item, getHealth(item)));
  }

  private List<NodeHealth> describeNodes(IntStream found, int maxCount) {
    return found
        .limit(maxCount)
        .mapToObj(node ->
            new NodeHealth(
                NodeTable.getKind(node) == DIRECTORY, NodeTable.getIndex(node), getHealth(node)))
        .toList();
  }

  private int getHealth(int item) {
    return item < 0 ? chunks.getChunkHealth(~item) : Minima.getTrue(nodes.getMinima(item));
  }

  /** A bucket queue of items: nodes, and the bitwise complements of chunk indexes. */
  private final class Traversal {
    private final IntArrayList[] stackByHealth;
    private final IntPredicate isResultNode;
    private int health;

    Traversal(int maxHealth, IntPredicate isResultNode) {
      this.isResultNode = isResultNode;
      stackByHealth = new IntArrayList[Math.clamp(maxHealth, -1, ShardHealth.NO_HEALTH) + 1];
      Arrays.setAll(stackByHealth, _ -> new IntArrayList());
    }

    IntStream streamItems(int subtree) {
      pushItem(subtree);
      return IntStream.iterate(findNextItem(), item -> item != NO_NODE, _ -> findNextItem());
    }

    private int findNextItem() {
      while (health < stackByHealth.length) {
        if (stackByHealth[health].isEmpty()) {
          health++;
          continue;
        }
        int item = stackByHealth[health].popInt();
        if (item < 0 || isResultNode.test(item)) {
          return item;
        }
        pushChildren(item);
      }
      return NO_NODE;
    }

    private void pushChildren(int node) {
      if (nodes.isExtent(node)) {
        for (int i = nodes.getCount(node) - 1; i >= 0; i--) {
          pushItem(~(nodes.getFirst(node) + i));
        }
        return;
      }
      for (int child = nodes.getFirst(node);
          child != NO_NODE;
          child = nodes.getNextSibling(child)) {
        pushItem(child);
      }
    }

    private void pushItem(int item) {
      if (getHealth(item) < stackByHealth.length) {
        stackByHealth[getHealth(item)].push(item);
      }
    }
  }
}
