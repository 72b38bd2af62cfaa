package io.wimbrel.host.server;

import io.netty.channel.FileRegion;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.protocol.piece.Frame;
import java.io.IOException;

/** An authenticated request that awaits its response. */
public final class Exchange {
  private final ClientConnection connection;
  private final Frame request;
  private final byte[] payload;
  private volatile boolean cancelled;

  Exchange(ClientConnection connection, Frame request, byte[] payload) {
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

  public void sendResponse(Frame.Type status, long bootId, long value, byte[] content) {
    var response =
        new Frame(status, false, request.sequence(), Frame.NO_KEY, bootId, value, content.length);
    connection.finishExchange(this, response, content, null);
  }

  /** Sends the region as a DATA response without copying it, and releases it. */
  public void sendRegion(FileRegion region) {
    connection.finishExchange(this, createDataFrame(region.count()), Frame.NO_PAYLOAD, region);
  }

  /**
   * Copies range from the page cache into a DATA response. Call it on the connection's event loop.
   */
  void sendCopy(PieceRange range) throws IOException {
    connection.finishRead(this, createDataFrame(range.count()), range::readCachedBytes);
  }

  private Frame createDataFrame(long payloadLength) {
    return new Frame(
        Frame.Type.DATA, false, request.sequence(), Frame.NO_KEY, 0, 0, (int) payloadLength);
  }

  /** Frees the exchange without a response. */
  public void abandonRequest() {
    connection.finishExchange(this, null, Frame.NO_PAYLOAD, null);
  }

  void cancelRequest() {
    cancelled = true;
  }
}
