package io.wimbrel.metadata.maintenance;

import io.grpc.Status;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Bounds the total duration of requests, which a host could extend by sending slowly. */
record HostDeadline(long timeNanos) {
  static HostDeadline startTimer(Duration duration) {
    return new HostDeadline(System.nanoTime() + duration.toNanos());
  }

  boolean hasExpired() {
    return System.nanoTime() - timeNanos >= 0;
  }

  /** Throws HostException if request fails, or cancels it and throws at the deadline. */
  <T> T awaitResponse(CompletableFuture<T> request) {
    try {
      return request.get(timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HostException cause
          ? cause
          : new HostException(HostException.Code.UNREACHABLE, String.valueOf(e.getCause()));
    } catch (TimeoutException e) {
      throw new HostException(HostException.Code.TIMEOUT, "no complete response by the deadline");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withCause(e).asRuntimeException();
    } finally {
      request.cancel(false);
    }
  }
}
