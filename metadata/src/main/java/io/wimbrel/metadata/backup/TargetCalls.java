package io.wimbrel.metadata.backup;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs the target's I/O for RPC handlers, so that a hanging target holds a bounded thread count.
 */
final class TargetCalls {
  private static final int MAX_THREAD_COUNT = 64;

  // Never shut down: its idle daemon threads expire.
  private static final TimeLimiter LIMITER =
      SimpleTimeLimiter.create(
          new ThreadPoolExecutor(
              0,
              MAX_THREAD_COUNT,
              10,
              TimeUnit.SECONDS,
              new SynchronousQueue<>(),
              Thread.ofPlatform().name("backup-target-", 0).daemon().factory()));

  private TargetCalls() {}

  /** Answers an RPC with the result of call, and with FAILED_PRECONDITION if the target fails. */
  static <T> void respondWithTimeout(
      StreamObserver<T> observer, Duration timeout, Callable<T> call) {
    Rpcs.respond(observer, () -> CompletableFuture.completedFuture(callForRpc(timeout, call)));
  }

  static <T> T callForRpc(Duration timeout, Callable<T> call) {
    try {
      return callWithTimeout(timeout, call);
    } catch (IOException e) {
      // A lost leadership is retried on the next leader.
      throw e.getCause() instanceof StatusRuntimeException failure
          ? failure
          : Status.FAILED_PRECONDITION.withDescription(describeFailure(e)).asRuntimeException();
    }
  }

  /** The message of a subclass, such as AccessDeniedException, may be only a path. */
  static String describeFailure(Exception failure) {
    return failure.getClass() == IOException.class
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  /** Reports the timeout and every failure of call as an IOException. */
  static <T> T callWithTimeout(Duration timeout, Callable<T> call) throws IOException {
    try {
      return Objects.requireNonNull(
          LIMITER.callUninterruptiblyWithTimeout(call, timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException | RejectedExecutionException e) {
      throw new IOException(
          "backup_directory did not answer within " + timeout.toSeconds() + " s", e);
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }
}
