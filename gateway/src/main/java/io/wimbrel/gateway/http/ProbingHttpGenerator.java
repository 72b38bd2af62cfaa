package io.wimbrel.gateway.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.eclipse.jetty.http.HttpGenerator;
import org.eclipse.jetty.http.MetaData;

/**
 * Lets the bytes with which every response begins be sent in advance, one at a time. A closed
 * socket answers them with a reset, and a half-closed client receives an ordinary response.
 */
final class ProbingHttpGenerator extends HttpGenerator {
  private static final byte[] RESPONSE_PREFIX = "HTTP/1.1 ".getBytes(StandardCharsets.US_ASCII);

  private int sentByteCount;

  boolean hasProbe() {
    return sentByteCount < RESPONSE_PREFIX.length;
  }

  /** Returns a byte that the caller must send, because the next response omits it. */
  ByteBuffer takeProbe() {
    return ByteBuffer.wrap(RESPONSE_PREFIX, sentByteCount++, 1);
  }

  @Override
  public Result generateResponse(
      MetaData.Response info,
      boolean head,
      ByteBuffer header,
      ByteBuffer chunk,
      ByteBuffer content,
      boolean last)
      throws IOException {
    Result result = super.generateResponse(info, head, header, chunk, content, last);
    if (sentByteCount > 0 && result == Result.FLUSH) {
      header.position(header.position() + sentByteCount);
      sentByteCount = 0;
    }
    return result;
  }
}
