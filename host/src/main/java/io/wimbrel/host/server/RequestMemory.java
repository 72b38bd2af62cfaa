package io.wimbrel.host.server;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A budget for request payloads. The most urgent waiting request gets memory first. Routine repairs
 * and maintenance leave a part free, because they may hold theirs for minutes. Thread-safe.
 */
final class RequestMemory {

  private static final int URGENT_RESERVE_DIVISOR = 4;

  /** The memory of one request, which may not be granted yet. */
  final class Reservation {
    private final Priority priority;
    private final long arrivalNumber = arrivalCount++;
    private final int byteCount;
    private final Runnable listener;
    private volatile boolean granted;

    private Reservation(Priority priority, int byteCount, Runnable listener) {
      this.priority = priority;
      this.byteCount = byteCount;
      this.listener = listener;
    }

    boolean isGranted() {
      return granted;
    }

    /** Frees the memory, or stops waiting for it. Further calls have no effect. */
    void releaseMemory() {
      synchronized (RequestMemory.this) {
        if (granted) {
          granted = false;
          freeBytes += byteCount;
        } else {
          waiters.remove(this);
        }
        while (!waiters.isEmpty() && waiters.first().tryGrantMemory()) {
          waiters.removeFirst().listener.run();
        }
      }
    }

    private boolean tryGrantMemory() {
      boolean urgent = priority.isClient() || priority.trafficClass() == TrafficClass.URGENT_REPAIR;
      int reserveBytes =
          urgent || freeBytes == totalBytes ? 0 : totalBytes / URGENT_RESERVE_DIVISOR;
      if (byteCount <= freeBytes - reserveBytes) {
        freeBytes -= byteCount;
        granted = true;
      }
      return granted;
    }
  }

  private final NavigableSet<Reservation> waiters =
      new TreeSet<>(
          Comparator.<Reservation>comparingInt(waiter -> waiter.priority.getRank())
              .thenComparingLong(waiter -> waiter.arrivalNumber));
  private final int totalBytes;
  private long arrivalCount;
  private int freeBytes;

  RequestMemory(int totalBytes) {
    this.totalBytes = totalBytes;
    freeBytes = totalBytes;
  }

  /**
   * Reserves byteCount bytes, at once if they are free and no request precedes this one. Otherwise
   * it reserves them later, and then runs listener, which must not block.
   */
  synchronized Reservation reserveBytes(Priority priority, int byteCount, Runnable listener) {
    var reservation = new Reservation(priority, byteCount, listener);
    if (waiters.lower(reservation) != null || !reservation.tryGrantMemory()) {
      waiters.add(reservation);
    }
    return reservation;
  }

  synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }
}
