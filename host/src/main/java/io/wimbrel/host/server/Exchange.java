package io.wimbrel.host.server;

import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PayloadSource;
import java.io.IOException;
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

  /** Answers a read from range, which must be in the page cache. The caller keeps its reference. */
  void sendRange(PieceRange range) throws IOException {
    if (request.type() == Frame.Type.READ_CONTRIBUTIONS) {
      sendContributions(range);
    } else if (!Frame.isSliced(range.count())) {
      sendData(range.readAllBytes());
    } else {
      sendSlices(
          range,
          (int) range.count(),
          (writer, slice) -> {
            writer.writeFrame(slice, Frame.NO_PAYLOAD);
            writer.writeRegion(range.openSlice(slice.firstArgument(), slice.payloadLength()));
            return true;
          });
    }
  }

  /** Computes each slice when the link takes it. */
  private void sendContributions(PieceRange piece) throws IOException {
    var encoder =
        new ContributionEncoder(piece::readBytes, (int) piece.count(), request.firstArgument());
    int length = (int) Math.min(encoder.getLength(), request.secondArgument());
    if (!Frame.isSliced(length)) {
      sendData(encoder.computeRange(0, length));
      return;
    }
    sendSlices(
        piece,
        length,
        (writer, slice) -> {
          try {
            writer.writeFrame(
                slice, encoder.computeRange((int) slice.firstArgument(), slice.payloadLength()));
            return true;
          } catch (IOException e) {
            // As after a failed sendfile, the response can no longer carry an error.
            connection.closeAfterError(e);
            return false;
          }
        });
  }

  private void sendSlices(PieceRange range, int length, PayloadSource source) {
    Frame response = createResponse(Frame.Type.DATA, 0, 0, length);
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
