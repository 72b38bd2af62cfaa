package io.wimbrel.gateway.storage;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * Allocates plaintext arrays under a budget. It reuses those of chunk size, which a garbage
 * collector would copy while their transfers are in flight. Free arrays occupy only unreserved
 * memory.
 */
final class PlaintextBuffers {
  /** An array with undefined content. It must be closed or recycled exactly once. */
  final class Buffer implements AutoCloseable {
    final byte[] bytes;
    private final MemoryBudget.Reservation reservation;

    private Buffer(int capacity, MemoryBudget.Reservation reservation) {
      byte[] freeArray = capacity == chunkBytes ? freeArrays.pollFirst() : null;
      discardExcessArrays();
      bytes = freeArray == null ? new byte[capacity] : freeArray;
      this.reservation = reservation;
    }

    /** Closes the buffer and offers its array for reuse. No thread may access it afterwards. */
    void recycleBuffer() {
      if (bytes.length == chunkBytes) {
        freeArrays.addFirst(bytes);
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
  private final Deque<byte[]> freeArrays = new LinkedBlockingDeque<>();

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

  private void discardExcessArrays() {
    while ((long) freeArrays.size() * chunkBytes > budget.getFreeBytes()) {
      freeArrays.pollLast();
    }
  }

  private int getCapacity(int length) {
    return length > chunkBytes / 2 ? Math.max(length, chunkBytes) : length;
  }
}
