package io.wimbrel.transfer.host;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and its future. Mutable fields belong to the dispatcher's event loop. */
final class HostCall<T> extends CompletableFuture<T> {
  /** Converts a successful response to the call's result. */
  interface ResponseDecoder<T> {
    T decodeResponse(Frame response, byte[] payload);
  }

  private static final long PROGRESS_TIMEOUT_NANOS = HostClient.PROGRESS_TIMEOUT.toNanos();

  final HostRecord host;
  final Frame request;
  final int rank;
  private final long timeoutNanos;
  private final CallDispatcher dispatcher;
  private final ResponseDecoder<T> decoder;

  byte[] payload;

  /** If set, receives a sliced response payload instead of the decoder. */
  @Nullable PieceOpener opener;

  /** Both times are on the dispatcher's clock. */
  long startNanos;

  long progressNanos;

  /** The bytes of a sliced payload that have arrived, at either end. Any thread may read it. */
  volatile int transferredBytes;

  /** The payload length of the response, set before the call completes. */
  int responseBytes;

  /** 0 until the request is sent. */
  long sequence;

  /** Set while a connection holds the call. */
  @Nullable HostConnection connection;

  HostCall(
      CallDispatcher dispatcher,
      HostRecord host,
      Frame request,
      byte[] payload,
      Duration timeout,
      ResponseDecoder<T> decoder) {
    this.dispatcher = dispatcher;
    this.host = host;
    this.request = request;
    rank = request.priority().getRank();
    this.payload = payload;
    this.decoder = decoder;
    timeoutNanos = timeout.toNanos();
  }

  /** Passes this call to its event loop, and returns it. */
  HostCall<T> submitCall() {
    dispatcher.submitCall(this);
    return this;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    if (!isDone() && completeExceptionally(new CallCancelledException())) {
      dispatcher.submitCall(this);
    }
    return isCancelled();
  }

  boolean isTransfer() {
    return request.type().isRead() || request.type() == Frame.Type.WRITE;
  }

  /** Returns the most bytes that a transfer moves. */
  int getTransferBytes() {
    return request.type().isRead()
        ? (int) Math.min(request.secondArgument(), Frame.MAX_PIECE_BYTES)
        : request.payloadLength();
  }

  /** Returns the time until the call expires unless it makes progress; at most 0 once it has. */
  long getRemainingNanos(long clockNanos) {
    long remainingNanos = timeoutNanos - (clockNanos - startNanos);
    return isTransfer()
        ? Math.min(remainingNanos, PROGRESS_TIMEOUT_NANOS - (clockNanos - progressNanos))
        : remainingNanos;
  }

  /** Returns whether a response of this type and size can answer the request. */
  boolean acceptsResponse(Frame response) {
    return switch (request.type()) {
      case READ, READ_CONTRIBUTIONS ->
          response.type() == Frame.Type.DATA
              ? response.payloadLength() <= request.secondArgument()
              : response.type() != Frame.Type.OK;
      case PROBE, QUERY_LOAD, WRITE, BEGIN_KEY_EXCHANGE, REPLACE_SECRETS ->
          response.type() != Frame.Type.DATA && !response.isSliced();
      default -> response.type() != Frame.Type.DATA;
    };
  }

  void completeCall(Frame response, byte[] content) {
    responseBytes = response.payloadLength();
    Frame.Type status = response.type();
    if (status == Frame.Type.OK
        || status == Frame.Type.DATA
        || (status == Frame.Type.FULL && request.type() == Frame.Type.PROBE)) {
      try {
        complete(decoder.decodeResponse(response, content));
      } catch (CorruptedFrameException e) {
        failCall(HostException.Code.UNAUTHENTICATED, e.toString());
      }
    } else {
      failCall(HostException.Code.valueOf(status.name()), "the host rejected the request");
    }
  }

  void failCall(HostException.Code code, String cause) {
    completeExceptionally(
        new HostException(
            code,
            request.type()
                + " on host "
                + host.getStatus().getHostId()
                + " at "
                + host.getAddress()
                + ": "
                + cause));
  }

  /** Has no stack trace, because hedged requests are cancelled routinely. */
  private static final class CallCancelledException extends CancellationException {
    private static final long serialVersionUID = 1L;

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
