package io.wimbrel.testkit.cluster;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An incoming call whose responses are delayed by a whole round trip. */
final class DelayedServerCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
  /** One thread keeps the responses of a call in order. */
  private static final ScheduledExecutorService EXECUTOR =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("site-latency", true));

  private final Duration delay;

  DelayedServerCall(ServerCall<Q, R> call, Duration delay) {
    super(call);
    this.delay = delay;
  }

  @Override
  public void sendHeaders(Metadata headers) {
    scheduleAction(() -> delegate().sendHeaders(headers));
  }

  @Override
  public void sendMessage(R message) {
    scheduleAction(() -> delegate().sendMessage(message));
  }

  @Override
  public void close(Status status, Metadata trailers) {
    scheduleAction(() -> delegate().close(status, trailers));
  }

  private void scheduleAction(Runnable action) {
    var _ = EXECUTOR.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
