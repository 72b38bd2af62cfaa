package io.wimbrel.metadata.maintenance;

import io.grpc.Status;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Bounds the total duration of requests, which a host could extend by sending slowly. Thread-safe.
 */
final class HostDeadline {
  private final long timeNanos;
  private final Set<CompletableFuture<?>> openRequests = ConcurrentHashMap.newKeySet();
  private volatile boolean revoked;

  private HostDeadline(long timeNanos) {
    this.timeNanos = timeNanos;
  }

  static HostDeadline startTimer(Duration duration) {
    return new HostDeadline(System.nanoTime() + duration.toNanos());
  }

  boolean hasExpired() {
    return revoked || System.nanoTime() - timeNanos >= 0;
  }

  /** Makes the deadline expire now, for open requests too. */
  void revokeTime() {
    revoked = true;
    openRequests.forEach(request -> request.cancel(false));
  }

  boolean isRevoked() {
    return revoked;
  }

  /** Throws HostException if request fails, or cancels it and throws at the deadline. */
  <T> T awaitResponse(CompletableFuture<T> request) {
    openRequests.add(request);
    try {
      if (revoked) {
        request.cancel(false);
      }
      return request.get(timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HostException cause
          ? cause
          : new HostException(HostException.Code.UNREACHABLE, String.valueOf(e.getCause()));
    } catch (TimeoutException | CancellationException e) {
      throw new HostException(HostException.Code.TIMEOUT, "no complete response by the deadline");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withCause(e).asRuntimeException();
    } finally {
      openRequests.remove(request);
      request.cancel(false);
    }
  }
}
