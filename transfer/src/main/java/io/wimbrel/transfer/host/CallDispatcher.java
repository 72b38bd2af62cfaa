package io.wimbrel.transfer.host;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The connections and timeouts of one event loop. It takes all submitted calls before it flushes,
 * so calls to the same host share a system call, and batches grow with load.
 */
final class CallDispatcher {
  private static final int MAX_BATCH_CALLS = 8192;
  private static final int PACING_TICK_MS = 4;

  /** A larger request costs more than its flush. */
  private static final int MAX_PACED_BYTES = 32 << 10;

  /** After this many paced calls in one dispatch, further ones wait for the next pacing tick. */
  private static final int MIN_BUSY_CALL_COUNT = 16;

  private final EventLoop eventLoop;
  private final NetworkInterceptors interceptors;
  private final Queue<HostCall<?>> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean dispatchScheduled = new AtomicBoolean();
  private final Map<ByteString, HostConnection> connections = new HashMap<>();
  private final FlushPacer<HostConnection> pacer = new FlushPacer<>(System.nanoTime());
  private final TimeoutWheel timeouts = new TimeoutWheel();
  private boolean tickScheduled;
  private volatile boolean flushScheduled;
  private volatile boolean closed;

  CallDispatcher(EventLoop eventLoop, NetworkInterceptors interceptors) {
    this.eventLoop = eventLoop;
    this.interceptors = interceptors;
  }

  /** Starts a new call, or withdraws a cancelled one. Thread-safe. */
  void submitCall(HostCall<?> call) {
    submittedCalls.add(call);
    boolean awaitsTick = flushScheduled && isPaced(call.request);
    if (!awaitsTick && !dispatchScheduled.get() && dispatchScheduled.compareAndSet(false, true)) {
      executeTask(this::dispatchCalls);
    }
    if (closed) {
      failSubmittedCalls();
    }
  }

  /** Fails all calls and closes all connections. Thread-safe. */
  void close() {
    closed = true;
    // An event loop that shuts down drops the pacing tick that these calls may await.
    failSubmittedCalls();
    closeConnections(_ -> true, "the client is closed");
  }

  /** Closes the connections to the selected hosts, and fails their calls. Thread-safe. */
  void closeConnections(Predicate<HostRecord> selected, String cause) {
    executeTask(() ->
        connections.values().stream()
            .filter(connection -> selected.test(connection.getHost()))
            .toList()
            .forEach(connection -> connection.close(HostException.Code.UNREACHABLE, cause)));
  }

  private void executeTask(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      closed = true;
    }
  }

  private void failSubmittedCalls() {
    for (HostCall<?> call = submittedCalls.poll(); call != null; call = submittedCalls.poll()) {
      call.failCall(HostException.Code.UNREACHABLE, "the client is closed");
    }
  }

  private void dispatchCalls() {
    if (closed) {
      failSubmittedCalls();
      return;
    }
    timeouts.advanceClock(System.nanoTime());
    int pacedCount = 0;
    for (int count = 0; count < MAX_BATCH_CALLS; count++) {
      HostCall<?> call = submittedCalls.poll();
      if (call == null) {
        break;
      }
      if (call.isDone()) {
        withdrawCall(call);
      } else {
        HostConnection connection = getConnection(call.host);
        timeouts.addCall(call);
        connection.enqueueCall(call);
        if (!isPaced(call.request)) {
          connection.sendQueuedCalls();
        } else {
          pacer.addConnection(connection, !call.deferrable);
          pacedCount++;
        }
      }
    }
    flushConnections(pacedCount >= MIN_BUSY_CALL_COUNT);
    dispatchScheduled.set(false);
    if (!submittedCalls.isEmpty() && dispatchScheduled.compareAndSet(false, true)) {
      // A scheduled task, unlike an executed one, lets the loop read responses first.
      var _ = eventLoop.schedule(this::dispatchCalls, 0, TimeUnit.NANOSECONDS);
    }
  }

  private static boolean isPaced(Frame request) {
    long byteCount =
        request.type() == Frame.Type.READ ? request.secondArgument() : request.payloadLength();
    return request.background() && byteCount <= MAX_PACED_BYTES;
  }

  private HostConnection getConnection(HostRecord host) {
    HostConnection connection = connections.get(host.getIdentity());
    if (connection != null && !connection.hasAddress(host.getAddress())) {
      connection.close(HostException.Code.UNREACHABLE, "the host's address changed");
      connection = null;
    }
    if (connection == null) {
      connection = new HostConnection(host, timeouts, () -> connections.remove(host.getIdentity()));
      connections.put(host.getIdentity(), connection);
      connection.openChannel(eventLoop, interceptors);
    }
    return connection;
  }

  private void withdrawCall(HostCall<?> call) {
    HostConnection connection = call.connection;
    if (connection != null) {
      connection.withdrawCall(call);
      pacer.addConnection(connection, !call.deferrable);
    }
  }

  private void expireCalls() {
    tickScheduled = false;
    for (HostCall<?> call : timeouts.removeExpiredCalls(System.nanoTime())) {
      call.failCall(HostException.Code.TIMEOUT, "no response before the timeout");
      withdrawCall(call);
    }
    flushConnections(false);
  }

  void setLongBatching(boolean enabled) {
    pacer.setLongBatching(enabled);
  }

  long getBatchDelayNanos() {
    return pacer.getDelayNanos();
  }

  private void handlePacingTick() {
    flushScheduled = false;
    // Otherwise a dispatch is already scheduled, and it takes the calls that awaited this tick.
    if (dispatchScheduled.compareAndSet(false, true)) {
      dispatchCalls();
    }
  }

  private void flushConnections(boolean busy) {
    if (!flushScheduled) {
      pacer.flushDueConnections(System.nanoTime(), HostConnection::sendQueuedCalls);
      if (busy || pacer.getDelayNanos() > 0) {
        flushScheduled = true;
        var _ = eventLoop.schedule(this::handlePacingTick, PACING_TICK_MS, TimeUnit.MILLISECONDS);
      }
    }
    if (!tickScheduled && !timeouts.isEmpty()) {
      tickScheduled = true;
      var _ = eventLoop.schedule(this::expireCalls, TimeoutWheel.TICK_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
