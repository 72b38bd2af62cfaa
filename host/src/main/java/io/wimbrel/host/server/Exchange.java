package io.wimbrel.host.server;

import io.wimbrel.host.store.PieceRange;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PayloadSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An authenticated request that awaits its response. */
public final class Exchange {
  private final ClientConnection connection;
  private final Frame request;
  private final byte[] payload;
  private final RequestMemory.@Nullable Reservation reservation;
  private volatile boolean cancelled;

  Exchange(
      ClientConnection connection,
      Frame request,
      byte[] payload,
      RequestMemory.@Nullable Reservation reservation) {
    this.reservation = reservation;
    this.connection = connection;
    this.request = request;
    this.payload = payload;
  }

  public Frame getRequest() {
    return request;
  }

  public byte[] getPayload() {
    return payload;
  }

  /** Returns whether the client withdrew the request or closed the connection. */
  public boolean isCancelled() {
    return cancelled;
  }

  public void sendStatus(Frame.Type status) {
    sendResponse(status, 0, 0, Frame.NO_PAYLOAD);
  }

  public void sendData(byte[] content) {
    sendResponse(Frame.Type.DATA, 0, 0, content);
  }

  public void sendResponse(
      Frame.Type status, long firstArgument, long secondArgument, byte[] content) {
    Frame response = createResponse(status, firstArgument, secondArgument, content.length);
    connection.finishExchange(this, () -> connection.writeResponse(response, content), () -> {});
  }

  /**
   * Sends range, which must be in the page cache, as a DATA response. The caller keeps its
   * reference.
   */
  void sendRange(PieceRange range) throws IOException {
    int length = (int) range.count();
    if (!Frame.isSliced(length)) {
      byte[] content = new byte[length];
      range.readBytes(ByteBuffer.wrap(content));
      sendData(content);
      return;
    }
    Frame response = createResponse(Frame.Type.DATA, 0, 0, length);
    PayloadSource source =
        (writer, slice) -> {
          writer.writeFrame(slice, Frame.NO_PAYLOAD);
          writer.writeRegion(range.openSlice(slice.firstArgument(), slice.payloadLength()));
          return true;
        };
    range.retain();
    connection.finishExchange(
        this,
        () -> connection.writeSlicedResponse(response, source, range::release),
        range::release);
  }

  /** Frees the exchange without a response. */
  public void abandonRequest() {
    cancelRequest();
    connection.finishExchange(this, () -> {}, () -> {});
  }

  ServedHost getHost() {
    return connection.getHost();
  }

  void releaseMemory() {
    if (reservation != null) {
      reservation.releaseMemory();
    }
  }

  void cancelRequest() {
    cancelled = true;
  }

  private Frame createResponse(
      Frame.Type status, long firstArgument, long secondArgument, int payloadLength) {
    return new Frame(
        status,
        request.priority(),
        request.sequence(),
        Frame.NO_KEY,
        firstArgument,
        secondArgument,
        payloadLength);
  }
}
