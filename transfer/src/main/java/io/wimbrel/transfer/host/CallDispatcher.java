package io.wimbrel.transfer.host;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The connections and timeouts of one event loop. It takes all submitted calls before it flushes,
 * so calls to the same host share a system call, and batches grow with load.
 */
final class CallDispatcher {
  private static final int MAX_BATCH_CALLS = 8192;
  private static final int PACING_TICK_MS = 4;
  private static final int READ_FLUSHES_PER_SECOND = 3000;
  private static final int WRITE_FLUSHES_PER_SECOND = 1000;

  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A pause of this process counts for at most this long, because responses wait in its sockets.
   */
  private static final long MAX_CLOCK_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this many paced calls in one dispatch, further ones wait for the next pacing tick. */
  private static final int MIN_BUSY_CALL_COUNT = 16;

  private final EventLoop eventLoop;
  private final ClientNetwork network;
  private final Queue<HostCall<?>> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean dispatchScheduled = new AtomicBoolean();
  private final Map<ByteString, HostConnection> connections = new ConcurrentHashMap<>();
  private final FlushPacer<HostConnection> readPacer =
      new FlushPacer<>(READ_FLUSHES_PER_SECOND, System.nanoTime());

  /** Writes can choose few hosts, and then need not wait for a cycle through all connections. */
  private final FlushPacer<HostConnection> writePacer =
      new FlushPacer<>(WRITE_FLUSHES_PER_SECOND, System.nanoTime());

  private final Set<HostConnection> busyConnections = new HashSet<>();

  /** The connections that the current dispatch flushes without pacing. */
  private final Set<HostConnection> dueConnections = new LinkedHashSet<>();

  private long clockNanos;
  private long clockUpdateNanos = System.nanoTime();
  private boolean tickScheduled;
  private volatile boolean flushScheduled;
  private volatile boolean flushLimited;
  private volatile boolean closed;

  CallDispatcher(EventLoop eventLoop, ClientNetwork network) {
    this.eventLoop = eventLoop;
    this.network = network;
  }

  /** Starts a new call, or withdraws a cancelled one. Thread-safe. */
  void submitCall(HostCall<?> call) {
    submittedCalls.add(call);
    boolean awaitsTick = flushScheduled && isPaced(call);
    if (!awaitsTick && !dispatchScheduled.get() && dispatchScheduled.compareAndSet(false, true)) {
      executeTask(this::dispatchCalls);
    }
    if (closed) {
      failSubmittedCalls();
    }
  }

  /** Thread-safe. */
  void changePriority(HostCall<?> call, Priority priority) {
    executeTask(() -> {
      if (call.connection != null) {
        call.connection.changePriority(call, priority);
      }
    });
  }

  /** Thread-safe. */
  boolean isFlushLimited() {
    return flushLimited;
  }

  /** Returns whether an open connection has shown that host lacks a request. Thread-safe. */
  boolean lacksRequest(HostRecord host, Frame.Type type) {
    HostConnection connection = connections.get(host.getIdentity());
    return connection != null && connection.lacksRequest(type);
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
        Stream.concat(connections.values().stream(), busyConnections.stream())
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
    advanceClock();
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
        busyConnections.add(connection);
        connection.enqueueCall(call);
        requestFlush(connection, call);
        pacedCount += isPaced(call) ? 1 : 0;
      }
    }
    flushConnections(pacedCount >= MIN_BUSY_CALL_COUNT);
    dispatchScheduled.set(false);
    if (!submittedCalls.isEmpty() && dispatchScheduled.compareAndSet(false, true)) {
      // A scheduled task, unlike an executed one, lets the loop read responses first.
      var _ = eventLoop.schedule(this::dispatchCalls, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void advanceClock() {
    long nowNanos = System.nanoTime();
    clockNanos += Math.min(nowNanos - clockUpdateNanos, MAX_CLOCK_STEP_NANOS);
    clockUpdateNanos = nowNanos;
  }

  /** The flush of an inline transfer costs more than the transfer. */
  private static boolean isPaced(HostCall<?> call) {
    return call.isTransfer()
        && !call.request.priority().isClient()
        && !Frame.isSliced(call.getTransferBytes());
  }

  private void requestFlush(HostConnection connection, HostCall<?> call) {
    if (isPaced(call)) {
      FlushPacer<HostConnection> pacer = call.request.type().isRead() ? readPacer : writePacer;
      pacer.addConnection(
          connection, call.request.priority().trafficClass() == TrafficClass.URGENT_REPAIR);
    } else {
      dueConnections.add(connection);
    }
  }

  private HostConnection getConnection(HostRecord host) {
    HostConnection connection = connections.get(host.getIdentity());
    if (connection != null && !connection.getHost().getAddress().equals(host.getAddress())) {
      connection.close(HostException.Code.UNREACHABLE, "the host's address changed");
      connection = null;
    } else if (connection != null
        && host.getVersion() > connection.getHost().getVersion()
        && !host.getSecretKey().equals(connection.getHost().getSecretKey())) {
      connection.markSuperseded();
      busyConnections.add(connection);
      connection = null;
    }
    if (connection == null) {
      connection =
          new HostConnection(
              host, () -> clockNanos, closing -> connections.remove(host.getIdentity(), closing));
      connections.put(host.getIdentity(), connection);
      connection.openChannel(eventLoop, network);
    }
    return connection;
  }

  private void withdrawCall(HostCall<?> call) {
    HostConnection connection = call.connection;
    if (connection != null) {
      connection.withdrawCall(call);
      requestFlush(connection, call);
    }
  }

  private void expireCalls() {
    tickScheduled = false;
    advanceClock();
    busyConnections.removeIf(connection -> !connection.expireCalls());
    flushConnections(false);
  }

  private void handlePacingTick() {
    flushScheduled = false;
    // Otherwise a dispatch is already scheduled, and it takes the calls that awaited this tick.
    if (dispatchScheduled.compareAndSet(false, true)) {
      dispatchCalls();
    }
  }

  private void flushConnections(boolean busy) {
    dueConnections.forEach(HostConnection::sendQueuedCalls);
    dueConnections.clear();
    if (!flushScheduled) {
      long nowNanos = System.nanoTime();
      writePacer.flushDueConnections(nowNanos, HostConnection::sendQueuedCalls);
      readPacer.flushDueConnections(nowNanos, HostConnection::sendQueuedCalls);
      flushLimited = !readPacer.isEmpty() || !writePacer.isEmpty();
      if (busy || flushLimited) {
        flushScheduled = true;
        var _ = eventLoop.schedule(this::handlePacingTick, PACING_TICK_MS, TimeUnit.MILLISECONDS);
      }
    }
    if (!tickScheduled && !busyConnections.isEmpty()) {
      tickScheduled = true;
      var _ = eventLoop.schedule(this::expireCalls, EXPIRY_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
