package io.wimbrel.transfer;

import io.wimbrel.transfer.fleet.HostTracker;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a chunk at risk may stop at safety. That defers most of its repair, and pays only
 * if the emergency ends before the chunk loses its next piece. Once churn has taken about one piece
 * per chunk during an emergency, every repair completes its chunk instead, which builds the most
 * pieces per download; see journal/sustained-churn.md. Thread-safe.
 */
final class StagingRule {
  /** An emergency has ended when no chunk at risk has begun for this long. */
  private static final long MAX_EMERGENCY_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Exceeds the number of batches in which a few mass outages are detected. */
  private static final int MIN_DEPARTURE_COUNT = 8;

  private final HostTracker hosts;
  private final int totalPieces;
  private boolean emergencySeen;
  private long lastAtRiskNanos;
  private int initialDepartureCount;

  StagingRule(HostTracker hosts, int totalPieces) {
    this.hosts = hosts;
    this.totalPieces = totalPieces;
  }

  /** Returns request, or the same repair to full health and without spare pieces. */
  synchronized RepairRequest applyRule(RepairRequest request, long nowNanos) {
    if (Long.bitCount(request.liveMask()) >= request.safeHealth()) {
      return request;
    }
    if (!emergencySeen || nowNanos - lastAtRiskNanos > MAX_EMERGENCY_GAP_NANOS) {
      initialDepartureCount = hosts.getDepartureCount();
    }
    emergencySeen = true;
    lastAtRiskNanos = nowNanos;
    int maxDepartureCount =
        Math.max(MIN_DEPARTURE_COUNT, hosts.getHostCount() / request.safeHealth());
    if (hosts.getDepartureCount() - initialDepartureCount < maxDepartureCount) {
      return request;
    }
    return new RepairRequest(
        request.shardId(),
        request.chunkIndex(),
        request.admission().toBuilder().clearSpareIndexes().build(),
        request.epoch(),
        request.safeHealth(),
        totalPieces);
  }
}
