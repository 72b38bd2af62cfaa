package io.wimbrel.raft;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.wimbrel.protocol.v1.RaftMessage;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One gRPC stream of Raft requests, whose responses arrive in any order. Thread-safe. */
final class PeerStream extends ClientCall.Listener<RaftMessage> {
  private final ClientCall<RaftMessage, RaftMessage> call;
  private final Duration silenceTimeout;
  private final Executor executor;
  private final Map<Long, CompletableFuture<RaftMessage>> pendingResponses =
      new ConcurrentHashMap<>();
  private long nextRequestId;
  private volatile long lastResponseNanos = System.nanoTime();
  private volatile boolean closed;

  PeerStream(Channel channel, Duration silenceTimeout, Executor executor) {
    this.silenceTimeout = silenceTimeout;
    this.executor = executor;
    // The stream must outlive any server call on the current thread.
    Context previous = Context.ROOT.attach();
    try {
      call = channel.newCall(RaftServiceGrpc.getExchangeMessagesMethod(), CallOptions.DEFAULT);
      call.start(this, new Metadata());
      call.request(1);
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Completes response, never on the calling thread, which may hold a replicator's lock. */
  synchronized void sendRequest(
      RaftMessage.Builder request, long timeoutMs, CompletableFuture<RaftMessage> response) {
    long requestId = nextRequestId++;
    pendingResponses.put(requestId, response);
    if (closed) {
      failPendingRequests(Status.UNAVAILABLE.withDescription("the stream is closed"));
      return;
    }
    var _ =
        response
            .copy()
            .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
            .whenComplete((_, error) -> {
              pendingResponses.remove(requestId);
              if (error instanceof TimeoutException) {
                executor.execute(() -> handleTimeout(response, timeoutMs));
              }
            });
    call.sendMessage(request.setRequestId(requestId).build());
  }

  /** Lets the requests already sent reach the peer. */
  synchronized void finishStream() {
    if (!closed) {
      closed = true;
      call.halfClose();
    }
  }

  @Override
  public void onMessage(RaftMessage message) {
    lastResponseNanos = System.nanoTime();
    call.request(1);
    CompletableFuture<RaftMessage> response = pendingResponses.get(message.getRequestId());
    if (response != null) {
      response.complete(message);
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    failPendingRequests(status);
  }

  /**
   * Cancelling a silent stream frees its send buffer and ends a snapshot transfer to a lost peer.
   */
  private void handleTimeout(CompletableFuture<RaftMessage> response, long timeoutMs) {
    Status status = Status.DEADLINE_EXCEEDED.withDescription("no response in " + timeoutMs + " ms");
    synchronized (this) {
      if (!closed && System.nanoTime() - lastResponseNanos > silenceTimeout.toNanos()) {
        failPendingRequests(status);
        call.cancel(status.getDescription(), null);
      }
    }
    response.completeExceptionally(status.asRuntimeException());
  }

  private void failPendingRequests(Status status) {
    closed = true;
    executor.execute(() ->
        pendingResponses
            .values()
            .forEach(response -> response.completeExceptionally(status.asRuntimeException())));
  }
}
