package io.wimbrel.protocol.rpc;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.security.Secrets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts unary gRPC calls to futures. */
public final class Rpcs {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rpcs.class);

  private Rpcs() {}

  /** Calls method once. The call is independent of any server call on the current thread. */
  public static <Q, R> CompletableFuture<R> callUnary(
      Channel channel, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return callUnary(channel, method, request, timeout, CallOptions.DEFAULT);
  }

  static <Q, R> CompletableFuture<R> callUnary(
      Channel channel,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      CallOptions options) {
    var result = new CompletableFuture<R>();
    Context previous = Context.ROOT.attach();
    try {
      ClientCall<Q, R> call =
          channel.newCall(
              method, options.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS));
      ClientCalls.asyncUnaryCall(call, request, new FutureObserver<>(result));
    } finally {
      Context.ROOT.detach(previous);
    }
    return result;
  }

  /** Sends the handler's result or failure to observer. */
  public static <T> void respond(
      StreamObserver<T> observer, Supplier<CompletableFuture<T>> handler) {
    var _ =
        CompletableFuture.completedFuture(handler)
            .thenCompose(Supplier::get)
            .whenComplete((response, error) -> {
              if (error == null) {
                observer.onNext(response);
                observer.onCompleted();
                return;
              }
              Status status = getStatus(error);
              if (status.getCode() == Status.Code.UNKNOWN) {
                LOGGER.error("RPC handler failed", error);
              }
              observer.onError(status.asRuntimeException());
            });
  }

  /** Returns the gRPC status of error. An IllegalArgumentException is INVALID_ARGUMENT. */
  public static Status getStatus(Throwable error) {
    Status status = Status.fromThrowable(error);
    if (status.getCode() != Status.Code.UNKNOWN || status.getDescription() != null) {
      return status;
    }
    Throwable cause =
        error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    return cause instanceof IllegalArgumentException
        ? Status.INVALID_ARGUMENT.withDescription(cause.getMessage())
        : status.withDescription(cause.toString());
  }

  /** Waits for future, and rethrows its unchecked failure. An interrupt throws CANCELLED. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withDescription("interrupted").withCause(e).asRuntimeException();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }

  public static ByteString newRequestId() {
    return ByteString.copyFrom(Secrets.generateBytes(16));
  }

  private record FutureObserver<R>(CompletableFuture<R> future) implements StreamObserver<R> {
    @Override
    public void onNext(R response) {
      future.complete(response);
    }

    @Override
    public void onError(Throwable error) {
      future.completeExceptionally(error);
    }

    @Override
    public void onCompleted() {}
  }
}
