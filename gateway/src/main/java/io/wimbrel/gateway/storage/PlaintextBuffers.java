package io.wimbrel.gateway.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Allocates plaintext arrays under a budget. It reuses large ones, which would cause frequent
 * garbage collections and be copied while in flight. Free arrays occupy only unreserved memory.
 */
final class PlaintextBuffers {
  private static final int MIN_REUSED_BYTES = 32 << 10;

  /** An array with undefined content. It must be closed or recycled exactly once. */
  final class Buffer implements AutoCloseable {
    final byte[] bytes;
    private final MemoryBudget.Reservation reservation;

    private Buffer(int capacity, MemoryBudget.Reservation reservation) {
      byte[] freeArray = takeFreeArray(capacity);
      discardExcessArrays();
      bytes = freeArray == null ? new byte[capacity] : freeArray;
      this.reservation = reservation;
    }

    /** Closes the buffer and offers its array for reuse. No thread may access it afterwards. */
    void recycleBuffer() {
      if (bytes.length >= Math.min(MIN_REUSED_BYTES, chunkBytes)) {
        addFreeArray(bytes);
      }
      close();
    }

    @Override
    public void close() {
      reservation.close();
    }
  }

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

  /** Waits for an array of at least length bytes, and reserves extraBytes with it. */
  Buffer acquireBuffer(Requester requester, int length, long extraBytes) {
    int capacity = getCapacity(length);
    return new Buffer(capacity, budget.reserveBytes(requester, capacity + extraBytes));
  }

  /** Returns null unless the budget has spare memory. */
  @Nullable Buffer tryAcquireSpareBuffer(Requester requester, int length, long extraBytes) {
    int capacity = getCapacity(length);
    MemoryBudget.Reservation reservation =
        budget.tryReserveSpareBytes(requester, capacity + extraBytes);
    return reservation == null ? null : new Buffer(capacity, reservation);
  }

  /** Waits for memory that the caller allocates. */
  MemoryBudget.Reservation reserveBytes(Requester requester, long bytes) {
    MemoryBudget.Reservation reservation = budget.reserveBytes(requester, bytes);
    discardExcessArrays();
    return reservation;
  }

  private synchronized void addFreeArray(byte[] array) {
    freeArraysByCapacity.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).addFirst(array);
    freeArrayBytes += array.length;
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

  private synchronized void discardExcessArrays() {
    while (freeArrayBytes > budget.getFreeBytes()) {
      takeFreeArray(freeArraysByCapacity.sequencedKeySet().getFirst());
    }
  }

  /**
   * Rounds length up to the chunk size, or by less than a quarter, so that few capacities exist.
   */
  private int getCapacity(int length) {
    if (length > chunkBytes / 2) {
      return Math.max(length, chunkBytes);
    }
    int stepBytes = length < MIN_REUSED_BYTES ? 1 : Integer.highestOneBit(length) / 4;
    return Math.ceilDiv(length, stepBytes) * stepBytes;
  }
}
