package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Blocking access to one HTTP response. */
public final class S3Response {

  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(10);

  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(10);

  private final Response response;
  private final ClientConnection connection;
  private long lastKeepAliveNanos = System.nanoTime();
  private boolean documentStarted;

  public S3Response(Response response, ClientConnection connection) {
    this.connection = connection;
    this.response = response;
  }

  public void setStatus(int httpStatus) {
    response.setStatus(httpStatus);
  }

  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  public static String quoteEtag(String etag) {
    return '"' + etag + '"';
  }

  /** Sends body, and passes the length of each write to byteCounter. */
  public void sendBody(ResponseBody body, LongConsumer byteCounter) throws IOException {
    connection.writeBody(body, byteCounter);
  }

  /** Sends document and ends the response. */
  public void sendXml(XmlWriter document) throws IOException {
    writeXml(document.finishDocument(), true);
  }

  /** Sends whitespace at intervals before an XML result, so that the client does not time out. */
  public void sendKeepAliveIfDue() throws IOException {
    if (System.nanoTime() - lastKeepAliveNanos >= KEEP_ALIVE_INTERVAL.toNanos()) {
      lastKeepAliveNanos = System.nanoTime();
      writeXml((XmlWriter.DECLARATION + " ").getBytes(UTF_8), false);
    }
  }

  /** Returns whether an error document can still be sent; otherwise the connection must abort. */
  public boolean canSendError() {
    return documentStarted || !response.isCommitted();
  }

  /**
   * After a keep-alive the status stays 200, as in S3, whose clients check the body of a copy.
   *
   * @param mayDiscardBody whether to wait for the unread part of the request body afterwards
   */
  public void sendError(GatewayException failure, String requestId, boolean mayDiscardBody)
      throws IOException {
    Request request = response.getRequest();
    boolean bodyUnread =
        Request.getContentBytesRead(request) < request.getLength()
            || request.getHeaders().contains("Transfer-Encoding");
    if (!response.isCommitted()) {
      boolean closing = bodyUnread || response.getHeaders().contains("Connection", "close");
      response.reset();
      if (closing) {
        setHeader("Connection", "close");
      }
      setHeader("x-amz-request-id", requestId);
      failure.getHeaders().forEach(this::setHeader);
      setStatus(failure.getError().getHttpStatus());
    }
    sendXml(
        XmlWriter.startError()
            .addElement("Code", failure.getError().getCode())
            .addElement("Message", failure.getMessage())
            .addElement("RequestId", requestId));
    if (bodyUnread && mayDiscardBody) {
      discardBody(Content.Source.asInputStream(request));
    }
  }

  /** Many clients read no response before they have sent the body, and would see only a reset. */
  private static void discardBody(InputStream body) throws IOException {
    long startNanos = System.nanoTime();
    byte[] buffer = new byte[8192];
    try (body) {
      int count = 0;
      while (count >= 0 && System.nanoTime() - startNanos < DISCARD_TIMEOUT.toNanos()) {
        count = body.read(buffer);
      }
    }
  }

  /** Sends text that starts with the XML declaration, which only the first call includes. */
  public void writeXml(byte[] text, boolean last) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(text);
    if (documentStarted) {
      bytes.position(XmlWriter.DECLARATION.length());
    } else {
      documentStarted = true;
      setHeader("Content-Type", "application/xml");
      if (last) {
        setHeader("Content-Length", Integer.toString(text.length));
      }
    }
    connection.writeBytes(bytes, last);
  }
}
