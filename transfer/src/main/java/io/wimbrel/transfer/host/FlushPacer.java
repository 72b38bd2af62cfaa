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
  static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 5000;

  /** Lets the first, least healthy, repairs after an outage proceed without delay. */
  static final int BURST_FLUSH_COUNT = 4096;

  private final SequencedSet<C> waitingConnections = new LinkedHashSet<>();
  private long nextFlushNanos;
  private volatile long delayNanos;

  FlushPacer(long nowNanos) {
    nextFlushNanos = nowNanos - BURST_FLUSH_COUNT * FLUSH_INTERVAL_NANOS;
  }

  /** Queues connection, unless it already waits. */
  void addConnection(C connection) {
    waitingConnections.add(connection);
  }

  void flushDueConnections(long nowNanos, Consumer<C> flusher) {
    nextFlushNanos =
        nowNanos - Math.min(nowNanos - nextFlushNanos, BURST_FLUSH_COUNT * FLUSH_INTERVAL_NANOS);
    while (nowNanos - nextFlushNanos > 0 && !waitingConnections.isEmpty()) {
      nextFlushNanos += FLUSH_INTERVAL_NANOS;
      flusher.accept(waitingConnections.removeFirst());
    }
    delayNanos = waitingConnections.size() * FLUSH_INTERVAL_NANOS;
  }

  /** Returns how long the last waiting connection will wait; 0 when none waits. Thread-safe. */
  long getDelayNanos() {
    return delayNanos;
  }
}
