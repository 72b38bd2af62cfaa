package io.wimbrel.host.server;

import java.util.ArrayDeque;
import java.util.Queue;

/** The budget for request payloads that a process's connections share. Thread-safe. */
final class RequestMemory {
  private record Waiter(int byteCount, Runnable listener) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private int freeBytes;

  RequestMemory(int totalBytes) {
    freeBytes = totalBytes;
  }

  /**
   * Reserves byteCount bytes and returns true if they are free. Otherwise it reserves them later,
   * and then runs listener, which must not block.
   */
  synchronized boolean reserveBytes(int byteCount, Runnable listener) {
    if (byteCount > freeBytes) {
      waiters.add(new Waiter(byteCount, listener));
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
