package io.wimbrel.testkit.cluster;

import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** An incoming call that neither receives nor sends from the first time it meets a partition. */
final class PartitionedServerCall<Q, R>
    extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
  private final BooleanSupplier partitioned;
  private final AtomicBoolean dropping = new AtomicBoolean();
  private boolean closed;

  PartitionedServerCall(ServerCall<Q, R> call, BooleanSupplier partitioned) {
    super(call);
    this.partitioned = partitioned;
  }

  ServerCall.Listener<Q> wrapListener(ServerCall.Listener<Q> listener) {
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<Q>(listener) {
      @Override
      public void onMessage(Q message) {
        if (!shouldDrop()) {
          listener.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!shouldDrop()) {
          listener.onHalfClose();
        }
      }
    };
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!shouldDrop()) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public synchronized void sendMessage(R message) {
    if (!shouldDrop()) {
      super.sendMessage(message);
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (!shouldDrop()) {
      closeDelegate(status, trailers);
    }
  }

  private boolean shouldDrop() {
    if (partitioned.getAsBoolean() && !dropping.getAndSet(true)) {
      NodeNetwork.runWhenFalse(
          () -> partitioned.getAsBoolean() && !isCancelled(),
          () ->
              closeDelegate(
                  Status.UNAVAILABLE.withDescription("a partition dropped messages"),
                  new Metadata()));
    }
    return dropping.get();
  }

  private synchronized void closeDelegate(Status status, Metadata trailers) {
    if (!closed) {
      closed = true;
      super.close(status, trailers);
    }
  }
}
