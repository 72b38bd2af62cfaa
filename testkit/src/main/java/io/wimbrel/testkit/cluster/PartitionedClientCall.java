package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNullElse;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An outgoing call that neither sends nor receives from the first time it meets a partition. */
final class PartitionedClientCall<Q, R>
    extends ForwardingClientCall.SimpleForwardingClientCall<Q, R> {
  private final CallOptions options;
  private final BooleanSupplier partitioned;
  private final AtomicBoolean dropping = new AtomicBoolean();
  private volatile boolean cancelled;

  PartitionedClientCall(ClientCall<Q, R> call, CallOptions options, BooleanSupplier partitioned) {
    super(call);
    this.options = options;
    this.partitioned = partitioned;
  }

  @Override
  public void start(ClientCall.Listener<R> listener, Metadata headers) {
    super.start(
        new ForwardingClientCallListener.SimpleForwardingClientCallListener<R>(listener) {
          @Override
          public void onMessage(R message) {
            if (!shouldDrop()) {
              listener.onMessage(message);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (!shouldDrop()) {
              listener.onClose(status, trailers);
              return;
            }
            // A blocking stub wakes only for callbacks on the call's executor.
            Executor executor = requireNonNullElse(options.getExecutor(), Runnable::run);
            NodeNetwork.runWhenFalse(
                PartitionedClientCall.this::isPending,
                () -> executor.execute(() -> listener.onClose(getFailureStatus(), new Metadata())));
          }
        },
        headers);
  }

  @Override
  public synchronized void sendMessage(Q message) {
    if (!shouldDrop()) {
      super.sendMessage(message);
    }
  }

  @Override
  public synchronized void halfClose() {
    if (!shouldDrop()) {
      super.halfClose();
    }
  }

  @Override
  public synchronized void cancel(@Nullable String message, @Nullable Throwable cause) {
    cancelled = true;
    super.cancel(message, cause);
  }

  private boolean shouldDrop() {
    if (partitioned.getAsBoolean() && !dropping.getAndSet(true)) {
      NodeNetwork.runWhenFalse(this::isPending, this::cancelDelegate);
    }
    return dropping.get();
  }

  private synchronized void cancelDelegate() {
    super.cancel("a partition dropped messages", null);
  }

  private boolean isPending() {
    return partitioned.getAsBoolean() && !cancelled && !isExpired();
  }

  private boolean isExpired() {
    Deadline deadline = options.getDeadline();
    return deadline != null && deadline.isExpired();
  }

  private Status getFailureStatus() {
    Status status = isExpired() ? Status.DEADLINE_EXCEEDED : Status.UNAVAILABLE;
    return (cancelled ? Status.CANCELLED : status).withDescription("a partition dropped messages");
  }
}
