package io.wimbrel.gateway.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Allocates plaintext arrays, for which the caller has reserved memory. It reuses large ones, which
 * would cause frequent garbage collections and be copied while in flight. Free arrays occupy only
 * unreserved memory of the budget.
 */
final class PlaintextBuffers {
  private static final int MIN_REUSED_BYTES = 32 << 10;

  private final MemoryBudget budget;
  private final int chunkBytes;

  /** The least recently used capacity is first. No deque is empty. */
  private final SequencedMap<Integer, Deque<byte[]>> freeArraysByCapacity =
      new LinkedHashMap<>(16, 0.75f, true);

  private long freeArrayBytes;

  PlaintextBuffers(MemoryBudget budget, int chunkBytes) {
    this.budget = budget;
    this.chunkBytes = chunkBytes;
  }

  /** Returns an array of {@link #getCapacity} bytes with undefined content. */
  byte[] acquireBuffer(int length) {
    int capacity = getCapacity(length);
    byte[] freeArray = takeFreeArray(capacity);
    discardExcessArrays();
    return freeArray == null ? new byte[capacity] : freeArray;
  }

  /** Offers array for reuse, which is optional. No thread may access it afterwards. */
  synchronized void recycleBuffer(byte[] array) {
    if (array.length >= Math.min(MIN_REUSED_BYTES, chunkBytes)) {
      freeArraysByCapacity.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).addFirst(array);
      freeArrayBytes += array.length;
    }
  }

  private synchronized byte @Nullable [] takeFreeArray(int capacity) {
    Deque<byte[]> arrays = freeArraysByCapacity.get(capacity);
    if (arrays == null) {
      return null;
    }
    if (arrays.size() == 1) {
      freeArraysByCapacity.remove(capacity);
    }
    freeArrayBytes -= capacity;
    return arrays.removeFirst();
  }

  synchronized void discardExcessArrays() {
    while (freeArrayBytes > budget.getFreeBytes()) {
      takeFreeArray(freeArraysByCapacity.sequencedKeySet().getFirst());
    }
  }

  /**
   * Rounds length up to the chunk size, or by less than a quarter, so that few capacities exist.
   */
  int getCapacity(int length) {
    if (length > chunkBytes / 2) {
      return Math.max(length, chunkBytes);
    }
    int stepBytes = length < MIN_REUSED_BYTES ? 1 : Integer.highestOneBit(length) / 4;
    return Math.ceilDiv(length, stepBytes) * stepBytes;
  }
}
