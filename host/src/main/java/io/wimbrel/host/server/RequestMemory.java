package io.wimbrel.host.server;

import io.wimbrel.protocol.link.Priority;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * A budget for request payloads. The most urgent waiting request gets memory first. Thread-safe.
 */
final class RequestMemory {
  private record Waiter(int rank, long arrivalNumber, int byteCount, Runnable listener) {}

  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingInt(Waiter::rank).thenComparingLong(Waiter::arrivalNumber));
  private long arrivalCount;
  private int freeBytes;

  RequestMemory(int totalBytes) {
    freeBytes = totalBytes;
  }

  /**
   * Reserves byteCount bytes and returns true if they are free. Otherwise it reserves them later,
   * and then runs listener, which must not block.
   */
  synchronized boolean reserveBytes(Priority priority, int byteCount, Runnable listener) {
    if (byteCount > freeBytes) {
      waiters.add(new Waiter(priority.getRank(), arrivalCount++, byteCount, listener));
      return false;
    }
    freeBytes -= byteCount;
    return true;
  }

  synchronized void releaseBytes(int byteCount) {
    freeBytes += byteCount;
    while (!waiters.isEmpty() && waiters.element().byteCount <= freeBytes) {
      Waiter waiter = waiters.remove();
      freeBytes -= waiter.byteCount;
      waiter.listener.run();
    }
  }
}
