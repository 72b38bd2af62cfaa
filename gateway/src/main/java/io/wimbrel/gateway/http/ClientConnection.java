package io.wimbrel.gateway.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Blocker;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Transfers one request's bodies, and measures how long they wait for the client. Time spent
 * waiting for the cluster does not count. Any thread may call {@link #reclaimMemoryIfStalled}.
 */
public final class ClientConnection {
  /**
   * The minimum progress per stall timeout. It is also the size of a write, because the JDK copies
   * all of a heap buffer to native memory on every partial socket write.
   */
  private static final int PROGRESS_BYTES = 256 << 10;

  /** The largest buffer that Jetty pools, and all that a stalled download has to keep. */
  private static final int OUTPUT_BUFFER_BYTES = 64 << 10;

  private static final Duration DISCONNECT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A probe fails after the reset that an earlier one caused. The others remain for commits. */
  private static final int MAX_PROBES_DURING_WAITS = 3;

  /** Writes to the client while its request waits for the cluster. */
  public interface KeepAlive {
    void sendIfDue() throws IOException;
  }

  private final Request request;
  private final Response response;
  private final EndPoint endPoint;
  private final Duration stallTimeout;
  private @Nullable ResponseBody responseBody;
  private KeepAlive keepAlive = () -> {};

  /** The client has sent its next request, so the end of the input is behind that. */
  private boolean pipelined;

  /** Waits no longer check the connection, because its input ended with a half-close. */
  private boolean halfClosed;

  private boolean bodyPending;
  private boolean inputEndedEarly;
  private int probeCount;
  private long lastProbeNanos;
  private final AtomicLong totalWaitedNanos = new AtomicLong();
  private boolean waiting;
  private long waitStartNanos;
  private long waitedNanos;
  private long transferredBytes;

  public ClientConnection(Request request, Response response, Duration stallTimeout) {
    this.response = response;
    this.request = request;
    this.stallTimeout = stallTimeout;
    bodyPending =
        request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
  }

  /** Runs keepAlive about once per second of {@link #awaitResult}. */
  public void setKeepAlive(KeepAlive keepAlive) {
    this.keepAlive = keepAlive;
  }

  public Duration getStallTimeout() {
    return stallTimeout;
  }

  /** Returns how long the finished reads and writes have waited for the client. */
  public long getTotalWaitedNanos() {
    return totalWaitedNanos.get();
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
          bodyPending &= count >= 0;
          return count;
        } finally {
          endWait(Math.max(0, count));
        }
      }
    };
  }

  void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
    do {
      int count = Math.min(bytes.remaining(), PROGRESS_BYTES);
      ByteBuffer slice = bytes.slice(bytes.position(), count);
      bytes.position(bytes.position() + count);
      writeSlice(slice, last && !bytes.hasRemaining());
    } while (bytes.hasRemaining());
  }

  /** Copies body through a small buffer, so that no blocked write refers to its memory. */
  void writeBody(ResponseBody body, LongConsumer byteCounter) throws IOException {
    synchronized (this) {
      responseBody = body;
    }
    while (body.getRemainingBytes() > 0) {
      int count = Math.min(body.awaitBytes(), OUTPUT_BUFFER_BYTES);
      RetainableByteBuffer buffer =
          request.getComponents().getByteBufferPool().acquire(count, !request.isSecure());
      try {
        ByteBuffer bytes = buffer.getByteBuffer().clear();
        body.copyBytes(bytes, count);
        byteCounter.accept(count);
        writeSlice(bytes.flip(), body.getRemainingBytes() == 0);
      } finally {
        buffer.release();
      }
    }
  }

  private void writeSlice(ByteBuffer slice, boolean last) throws IOException {
    int count = slice.remaining();
    beginWait();
    try {
      Content.Sink.write(response, last, slice);
    } finally {
      endWait(count);
    }
  }

  /**
   * Waits for future on the request's thread, and throws if the client disconnects. Otherwise an
   * overloaded gateway would spend its bandwidth on requests whose clients have timed out.
   */
  public <T> T awaitResult(CompletableFuture<T> future) {
    checkConnected(false);
    while (!future.isDone()) {
      try {
        keepAlive.sendIfDue();
      } catch (IOException _) {
        throw createDisconnectException();
      }
      awaitCheckInterval(future);
      checkConnected(true);
    }
    return Rpcs.await(future);
  }

  /** Waits for future, for at most DISCONNECT_CHECK_INTERVAL. Throws its failure. */
  private static void awaitCheckInterval(CompletableFuture<?> future) {
    Rpcs.await(
        future
            .thenApply(_ -> true)
            .completeOnTimeout(false, DISCONNECT_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
  }

  /**
   * Throws if the client has disconnected. The request's age does not matter, because it may have
   * waited in the socket's buffer. Takes DISCONNECT_CHECK_INTERVAL if the client has half-closed or
   * pipelined.
   */
  public void verifyConnected() {
    if (hasInputEnded() || pipelined) {
      sendProbe();
      // A proxy may close without a reset after the first probe, so that only the third fails.
      for (int index = 0; index < 2; index++) {
        Uninterruptibles.sleepUninterruptibly(DISCONNECT_CHECK_INTERVAL.dividedBy(2));
        sendProbe();
      }
    }
  }

  /** As {@link #awaitResult}, for a fixed time. */
  public void awaitDelay(Duration delay) {
    awaitResult(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  /**
   * The end of the input is either a disconnection or a half-close, and only a write tells which.
   * Nothing can be inserted into a started response. There, a client has left if its input ends
   * late and during a wait, since a half-close follows the request at once. Until the body has been
   * read, the end of the input is behind it.
   */
  private void checkConnected(boolean duringWait) {
    // Most requests are too short to be checked, which saves a system call.
    if (getAgeNanos() < Math.min(stallTimeout.toNanos(), DISCONNECT_CHECK_INTERVAL.toNanos())
        || halfClosed
        || !hasInputEnded()) {
      return;
    }
    boolean late = getAgeNanos() >= stallTimeout.toNanos();
    inputEndedEarly |= !late;
    if (response.isCommitted()) {
      if (late && duringWait && !inputEndedEarly) {
        throw createDisconnectException();
      }
      halfClosed = true;
    } else if (late) {
      sendProbeIfDue();
    }
  }

  private boolean hasInputEnded() {
    return !bodyPending && !pipelined && isInputClosed();
  }

  private long getAgeNanos() {
    return System.nanoTime() - request.getHeadersNanoTime();
  }

  private void sendProbeIfDue() {
    long nowNanos = System.nanoTime();
    if (probeCount == 0 || nowNanos - lastProbeNanos >= DISCONNECT_CHECK_INTERVAL.toNanos()) {
      lastProbeNanos = nowNanos;
      halfClosed = ++probeCount == MAX_PROBES_DURING_WAITS;
      sendProbe();
    }
  }

  /**
   * Only a copy's keep-alive starts a response before the commit, and more whitespace may follow.
   */
  private void sendProbe() {
    try {
      if (response.isCommitted()) {
        writeBytes(ByteBuffer.wrap(new byte[] {' '}), false);
        return;
      }
      var generator =
          (ProbingHttpGenerator) ((HttpConnection) endPoint.getConnection()).getGenerator();
      if (!generator.hasProbe()) {
        throw S3Error.SERVICE_UNAVAILABLE.createException(
            "the half-closed connection cannot be tested for another commit attempt");
      }
      try (Blocker.Callback written = Blocker.callback()) {
        endPoint.write(written, generator.takeProbe());
        written.block();
      }
    } catch (IOException _) {
      throw createDisconnectException();
    }
  }

  private static GatewayException createDisconnectException() {
    return S3Error.REQUEST_TIMEOUT.createException("client closed the connection");
  }

  /** Jetty does not read while it handles a request, so it cannot report the end of the input. */
  private boolean isInputClosed() {
    ByteBuffer input = BufferUtil.allocate(1);
    try {
      int count = endPoint.fill(input);
      if (count > 0) {
        // Returns the first byte of a pipelined request to the HTTP parser's buffer.
        pipelined = true;
        ((Connection.UpgradeTo) endPoint.getConnection()).onUpgradeTo(input);
      }
      return count < 0;
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * Returns whether it released the memory of a client below the minimum progress. A download
   * discards its buffers and continues later; any other request loses its connection.
   */
  public boolean reclaimMemoryIfStalled() {
    synchronized (this) {
      if (!waiting || waitedNanos + System.nanoTime() - waitStartNanos < stallTimeout.toNanos()) {
        return false;
      }
      if (responseBody != null) {
        // The request's thread cannot access responseBody before endWait, which needs this lock.
        return responseBody.releaseMemory();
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
    long elapsedNanos = System.nanoTime() - waitStartNanos;
    waitedNanos += elapsedNanos;
    totalWaitedNanos.addAndGet(elapsedNanos);
    transferredBytes += byteCount;
    if (transferredBytes >= PROGRESS_BYTES) {
      transferredBytes = 0;
      waitedNanos = 0;
    }
  }
}
