package io.wimbrel.transfer.piece;

import io.wimbrel.codec.FrameRun;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.transfer.fleet.LinkObservations;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request of a {@link PieceOperation}, which alone accesses it. It updates the host's
 * estimates.
 */
final class PieceRequest {
  final int pieceIndex;
  final TrackedHost host;
  final int byteCount;
  final long startNanos;
  final HostSurvey.Prediction prediction;
  private final LinkObservations link;
  private final TrafficClass trafficClass;

  /** The cost in flight on the link, this request included, when it was sent. */
  private final long initialCost;

  /** The operation no longer relies on this request, but still accepts its response. */
  boolean overdue;

  @Nullable CompletableFuture<?> response;

  /** What a read fetches; empty for a write. */
  List<FrameRun> runs = List.of();

  /** A later report of the host has shown a backlog that explains the request's age. */
  boolean queued;

  private int observedBytes;
  private long progressNanos;

  PieceRequest(
      int pieceIndex,
      TrackedHost host,
      Direction direction,
      TrafficClass trafficClass,
      int byteCount,
      HostSurvey.Prediction prediction,
      long startNanos) {
    this.pieceIndex = pieceIndex;
    this.host = host;
    this.trafficClass = trafficClass;
    this.byteCount = byteCount;
    this.prediction = prediction;
    this.startNanos = startNanos;
    progressNanos = startNanos;
    link = host.getLink(direction);
    link.addRequestedBytes(byteCount);
    initialCost = link.getEstimate(byteCount).beginRequest(byteCount);
  }

  /** Records transferredBytes, and returns the time since a call saw that value change. */
  long measureIdleNanos(int transferredBytes, long nowNanos) {
    if (transferredBytes != observedBytes) {
      observedBytes = transferredBytes;
      progressNanos = nowNanos;
    }
    return nowNanos - progressNanos;
  }

  boolean hasReport() {
    return prediction.reportedNanos() > 0;
  }

  /** Returns the duration that the other hosts' recent requests suggest for this one. */
  long getTypicalNanos(long nowNanos) {
    return hasReport()
        ? (long) (prediction.reportedNanos() * link.getFleetErrorFactor(trafficClass, nowNanos))
        : getFleetTypicalNanos();
  }

  /** Returns the mean duration of recent requests of this size to all hosts; 0 without samples. */
  long getFleetTypicalNanos() {
    return link.getEstimate(byteCount).getFleetTypicalNanos(byteCount);
  }

  /** Records success, and returns how long the request would have taken on an idle link. */
  long recordSuccess(long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - startNanos);
    host.recordResponse(nowNanos);
    long shortestNanos =
        link.getEstimate(byteCount).completeRequest(byteCount, initialCost, elapsedNanos, nowNanos);
    if (!hasReport()) {
      return shortestNanos;
    }
    recordReportError(elapsedNanos, nowNanos);
    return Math.min(elapsedNanos, prediction.idleNanos());
  }

  /** Records a failure or a withdrawal. */
  void recordAbort(long nowNanos) {
    // The time spent waiting for a silent host says nothing about its speed once it returns.
    long elapsedNanos = host.isSuspect() || !host.isOnline() ? 0 : nowNanos - startNanos;
    link.getEstimate(byteCount).abortRequest(byteCount, initialCost, elapsedNanos, nowNanos);
    if (hasReport() && overdue && elapsedNanos > prediction.nanos()) {
      recordReportError(2 * elapsedNanos, nowNanos);
    }
  }

  private void recordReportError(long elapsedNanos, long nowNanos) {
    link.recordReportError(
        trafficClass,
        (double) elapsedNanos / prediction.reportedNanos(),
        overdue && !queued,
        nowNanos);
  }
}
