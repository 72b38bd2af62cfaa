package io.wimbrel.transfer.host;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits how often an event loop flushes connections. Below the limit a flush is immediate. Above
 * it connections wait in order, and every call queued meanwhile shares the flush. A flush costs
 * both processes several times more than a small request, so this raises throughput without
 * limiting it (journal/request-batching.md). Not thread-safe.
 *
 * @param <C> the connection type
 */
final class FlushPacer<C> {
  static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 3000;

  private static final long LONG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 1000;

  /** Lets the first, least healthy, repairs after an outage proceed without delay. */
  static final int BURST_FLUSH_COUNT = 4096;

  /**
   * Expedited calls go to few hosts, so this fraction of the flushes gives them a much shorter
   * wait.
   */
  static final int FLUSHES_PER_EXPEDITED_FLUSH = 4;

  private final SequencedSet<C> deferredConnections = new LinkedHashSet<>();
  private final SequencedSet<C> expeditedConnections = new LinkedHashSet<>();
  private long flushCount;
  private volatile long intervalNanos = FLUSH_INTERVAL_NANOS;
  private long nextFlushNanos;
  private volatile long delayNanos;

  FlushPacer(long nowNanos) {
    nextFlushNanos = nowNanos - BURST_FLUSH_COUNT * FLUSH_INTERVAL_NANOS;
  }

  void setLongBatching(boolean enabled) {
    intervalNanos = enabled ? LONG_INTERVAL_NANOS : FLUSH_INTERVAL_NANOS;
  }

  /** Queues connection, unless it already waits. Expedited connections have their own queue. */
  void addConnection(C connection, boolean expedited) {
    (expedited ? expeditedConnections : deferredConnections).add(connection);
  }

  void flushDueConnections(long nowNanos, Consumer<C> flusher) {
    nextFlushNanos =
        nowNanos - Math.min(nowNanos - nextFlushNanos, BURST_FLUSH_COUNT * FLUSH_INTERVAL_NANOS);
    while (nowNanos - nextFlushNanos > 0
        && !(deferredConnections.isEmpty() && expeditedConnections.isEmpty())) {
      nextFlushNanos += intervalNanos;
      boolean expedited =
          ++flushCount % FLUSHES_PER_EXPEDITED_FLUSH == 0
              ? !expeditedConnections.isEmpty()
              : deferredConnections.isEmpty();
      C connection = (expedited ? expeditedConnections : deferredConnections).removeFirst();
      (expedited ? deferredConnections : expeditedConnections).remove(connection);
      flusher.accept(connection);
    }
    int deferredCount = deferredConnections.size();
    int expeditedCount = expeditedConnections.size();
    int interleavedCount = deferredCount / (FLUSHES_PER_EXPEDITED_FLUSH - 1);
    delayNanos = (deferredCount + Math.max(expeditedCount, interleavedCount)) * intervalNanos;
  }

  /** Returns how long the last waiting connection will wait; 0 when none waits. Thread-safe. */
  long getDelayNanos() {
    return delayNanos;
  }
}
