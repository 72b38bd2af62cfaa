package io.wimbrel.transfer;

import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request of a {@link PieceOperation}, which alone accesses it. */
final class PieceRequest {
  private static final long BASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** Allows an unmeasured host 40 kB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 25_000;

  private static final int TIMEOUT_PREDICTION_FACTOR = 4;

  final int pieceIndex;
  final TrackedHost host;
  final int byteCount;
  final long startNanos;
  final long predictedNanos;

  /** The cost in flight on the link, this request included, when it was sent. */
  final long initialCost;

  /** The longest that the client could hold this request before sending it. */
  long batchDelayNanos;

  /** The expected wait for a large batch; 0 for a request that is expedited. */
  long batchWaitNanos;

  /** The operation no longer relies on this request, but still accepts its response. */
  boolean overdue;

  @Nullable CompletableFuture<?> response;

  PieceRequest(
      int pieceIndex, TrackedHost host, Direction direction, int byteCount, long startNanos) {
    this.pieceIndex = pieceIndex;
    this.host = host;
    this.byteCount = byteCount;
    this.startNanos = startNanos;
    predictedNanos = host.predictNanos(direction, byteCount, startNanos);
    initialCost = host.getLink(direction).beginRequest(byteCount);
  }

  Duration getTimeout() {
    // A silent host's prediction consists of earlier timeouts, and must not extend the next one.
    return computeTimeout(byteCount, overdue ? 0 : predictedNanos);
  }

  static Duration computeTimeout(int byteCount, long predictedNanos) {
    long timeoutNanos =
        Math.max(
            BASE_TIMEOUT_NANOS + byteCount * TIMEOUT_NANOS_PER_BYTE,
            TIMEOUT_PREDICTION_FACTOR * predictedNanos);
    return Duration.ofNanos(Math.min(timeoutNanos, MAX_TIMEOUT_NANOS));
  }

  /** Returns the code of a host failure; any other exception counts as UNREACHABLE. */
  static HostException.Code getFailureCode(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof HostException hostFailure
        ? hostFailure.getCode()
        : HostException.Code.UNREACHABLE;
  }
}
