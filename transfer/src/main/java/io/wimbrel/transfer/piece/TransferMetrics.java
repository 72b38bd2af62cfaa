package io.wimbrel.transfer.piece;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.wimbrel.transfer.host.Direction;

/** Piece request counters by direction. Thread-safe. */
public final class TransferMetrics {
  /**
   * The counters of one direction; bytes counts successful requests, and unusedBytes what moved in
   * vain.
   */
  record Counters(
      Counter requests,
      Counter overdueRequests,
      Counter failedRequests,
      Counter bytes,
      Counter unusedBytes,
      RequestTimes times) {}

  private final Counters readCounters;
  private final Counters writeCounters;

  public TransferMetrics(MeterRegistry registry) {
    readCounters = registerCounters(registry, "read");
    writeCounters = registerCounters(registry, "write");
  }

  Counters getCounters(Direction direction) {
    return direction == Direction.READ ? readCounters : writeCounters;
  }

  private static Counters registerCounters(MeterRegistry registry, String direction) {
    return new Counters(
        registry.counter("wimbrel.piece.requests", "direction", direction),
        registry.counter("wimbrel.piece.overdue.requests", "direction", direction),
        registry.counter("wimbrel.piece.failed.requests", "direction", direction),
        registry.counter("wimbrel.piece.bytes", "direction", direction),
        registry.counter("wimbrel.piece.unused.bytes", "direction", direction),
        new RequestTimes());
  }
}
