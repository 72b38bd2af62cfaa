package io.wimbrel.metadata.maintenance.context;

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
import java.util.function.LongSupplier;

/**
 * Bounds the total duration of requests, which a host could extend by sending slowly. Thread-safe.
 */
public final class HostDeadline {
  private final LongSupplier clockNanos;
  private final long timeNanos;
  private final Set<CompletableFuture<?>> openRequests = ConcurrentHashMap.newKeySet();
  private volatile boolean revoked;

  private HostDeadline(Duration duration, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    timeNanos = clockNanos.getAsLong() + duration.toNanos();
  }

  public static HostDeadline startTimer(Duration duration) {
    return startTimer(duration, System::nanoTime);
  }

  public static HostDeadline startTimer(Duration duration, LongSupplier clockNanos) {
    return new HostDeadline(duration, clockNanos);
  }

  public boolean hasExpired() {
    return revoked || clockNanos.getAsLong() - timeNanos >= 0;
  }

  /** Makes the deadline expire now, for open requests too. */
  void revokeTime() {
    revoked = true;
    openRequests.forEach(request -> request.cancel(false));
  }

  public boolean isRevoked() {
    return revoked;
  }

  /** Throws HostException if request fails, or cancels it and throws at the deadline. */
  public <T> T awaitResponse(CompletableFuture<T> request) {
    openRequests.add(request);
    try {
      if (revoked) {
        request.cancel(false);
      }
      return request.get(timeNanos - clockNanos.getAsLong(), TimeUnit.NANOSECONDS);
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
