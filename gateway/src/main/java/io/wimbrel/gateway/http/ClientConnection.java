package io.wimbrel.gateway.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;

/**
 * Transfers one request's bodies, and measures how long they wait for the client. Time spent
 * waiting for the cluster does not count. Any thread may call {@link #abortIfStalled}.
 */
public final class ClientConnection {
  /**
   * The minimum progress per stall timeout. It is also the size of a write, because the JDK copies
   * all of a heap buffer to native memory on every partial socket write.
   */
  private static final int PROGRESS_BYTES = 256 << 10;

  private final Request request;
  private final EndPoint endPoint;
  private final Duration stallTimeout;
  private boolean waiting;
  private long waitStartNanos;
  private long waitedNanos;
  private long transferredBytes;

  public ClientConnection(Request request, Duration stallTimeout) {
    this.request = request;
    this.stallTimeout = stallTimeout;
    endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
  }

  public InputStream openRequestBody() {
    InputStream body = Content.Source.asInputStream(request);
    return new BulkInputStream() {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = 0;
        beginWait();
        try {
          count = body.read(buffer, offset, length);
          return count;
        } finally {
          endWait(Math.max(0, count));
        }
      }
    };
  }

  void writeBytes(Content.Sink response, ByteBuffer bytes, boolean last) throws IOException {
    do {
      int count = Math.min(bytes.remaining(), PROGRESS_BYTES);
      ByteBuffer slice = bytes.slice(bytes.position(), count);
      bytes.position(bytes.position() + count);
      beginWait();
      try {
        Content.Sink.write(response, last && !bytes.hasRemaining(), slice);
      } finally {
        endWait(count);
      }
    } while (bytes.hasRemaining());
  }

  /** Closes the connection and returns true if the client is below the minimum progress. */
  public boolean abortIfStalled() {
    synchronized (this) {
      if (!waiting || waitedNanos + System.nanoTime() - waitStartNanos < stallTimeout.toNanos()) {
        return false;
      }
      waiting = false;
    }
    endPoint.close(
        new TimeoutException(
            "fewer than %d bytes were transferred in %d ms while requests waited for memory"
                .formatted(PROGRESS_BYTES, stallTimeout.toMillis())));
    return true;
  }

  private synchronized void beginWait() {
    waiting = true;
    waitStartNanos = System.nanoTime();
  }

  private synchronized void endWait(int byteCount) {
    waiting = false;
    waitedNanos += System.nanoTime() - waitStartNanos;
    transferredBytes += byteCount;
    if (transferredBytes >= PROGRESS_BYTES) {
      transferredBytes = 0;
      waitedNanos = 0;
    }
  }
}
