package io.wimbrel.benchmarks.policy;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;

/** A queue of distinct indexes: lowest priority value first, then in arrival order. */
public final class BucketQueue {
  public static final int NONE = -1;

  private final IntLinkedOpenHashSet[] buckets =
      new IntLinkedOpenHashSet[SimulatedCluster.TOTAL_PIECES + 1];
  private final byte[] priorities;
  private int size;

  public BucketQueue(int indexCount) {
    Arrays.setAll(buckets, _ -> new IntLinkedOpenHashSet());
    priorities = new byte[indexCount];
    Arrays.fill(priorities, (byte) NONE);
  }

  /**
   * Adds or moves index, or removes it if priority is NONE. An unchanged entry keeps its position.
   */
  public void setPriority(int index, int priority) {
    if (priorities[index] == priority) {
      return;
    }
    if (priorities[index] != NONE) {
      buckets[priorities[index]].remove(index);
      size--;
    }
    if (priority != NONE) {
      buckets[priority].add(index);
      size++;
    }
    priorities[index] = (byte) priority;
  }

  /** Removes and returns the first index, or NONE. */
  public int pollFirst() {
    for (IntLinkedOpenHashSet bucket : buckets) {
      if (!bucket.isEmpty()) {
        int index = bucket.firstInt();
        setPriority(index, NONE);
        return index;
      }
    }
    return NONE;
  }

  public int getSize() {
    return size;
  }
}
