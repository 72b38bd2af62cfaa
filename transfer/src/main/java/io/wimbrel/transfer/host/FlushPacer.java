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

  /** Lets the first, least healthy, repairs after an outage proceed without delay. */
  static final int BURST_FLUSH_COUNT = 4096;

  /** Chunks that are not at risk get at least this fraction of the flushes. */
  static final int FLUSHES_PER_RESERVED_FLUSH = 8;

  private final SequencedSet<C> otherConnections = new LinkedHashSet<>();
  private final SequencedSet<C> urgentConnections = new LinkedHashSet<>();
  private final long intervalNanos;
  private long flushCount;
  private long nextFlushNanos;

  FlushPacer(int flushesPerSecond, long nowNanos) {
    intervalNanos = TimeUnit.SECONDS.toNanos(1) / flushesPerSecond;
    nextFlushNanos = nowNanos - BURST_FLUSH_COUNT * intervalNanos;
  }

  /** Queues connection, unless it already waits. */
  void addConnection(C connection, boolean urgent) {
    (urgent ? urgentConnections : otherConnections).add(connection);
  }

  void flushDueConnections(long nowNanos, Consumer<C> flusher) {
    nextFlushNanos =
        nowNanos - Math.min(nowNanos - nextFlushNanos, BURST_FLUSH_COUNT * intervalNanos);
    while (nowNanos - nextFlushNanos > 0 && !isEmpty()) {
      nextFlushNanos += intervalNanos;
      boolean urgent =
          ++flushCount % FLUSHES_PER_RESERVED_FLUSH == 0
              ? otherConnections.isEmpty()
              : !urgentConnections.isEmpty();
      C connection = (urgent ? urgentConnections : otherConnections).removeFirst();
      (urgent ? otherConnections : urgentConnections).remove(connection);
      flusher.accept(connection);
    }
  }

  boolean isEmpty() {
    return otherConnections.isEmpty() && urgentConnections.isEmpty();
  }
}
