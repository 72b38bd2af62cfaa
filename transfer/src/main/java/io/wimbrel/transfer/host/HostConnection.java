package io.wimbrel.transfer.host;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.PayloadReceiver;
import io.wimbrel.protocol.piece.PayloadSource;
import io.wimbrel.protocol.piece.Session;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The multiplexed connection to one host. While it cannot send, its calls wait in priority order.
 */
final class HostConnection extends ChannelInboundHandlerAdapter implements Session.Listener {
  /** A connection that answers nothing for this long is replaced, because its path may be dead. */
  static final Duration MAX_SILENCE = Duration.ofSeconds(30);

  /**
   * Receipts, credit and probes are written even to a full socket, so a host that sends without
   * reading could exhaust the memory. Requests and slices queue less than half of this.
   */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private final HostRecord host;
  private final LongSupplier clock;
  private final Consumer<HostConnection> closeListener;
  private final Queue<HostCall<?>> controlCalls = new ArrayDeque<>(2);
  private final Queue<HostCall<?>> queuedCalls =
      new PriorityQueue<>(
          2,
          (left, right) ->
              left.rank == right.rank
                  ? Long.compare(left.startNanos, right.startNanos)
                  : left.rank - right.rank);
  private final Long2ObjectMap<HostCall<?>> sentCalls = new Long2ObjectOpenHashMap<>();
  private @Nullable Channel channel;
  private volatile @Nullable Session session;
  private long lastSequence;

  /** Before this time no call can expire, and the queues hold no withdrawn call. */
  private long nextScanNanos;

  /** How long calls have waited since the last received byte, as of busyTimeNanos. */
  private long silentNanos;

  private long busyTimeNanos;
  private boolean sending;
  private boolean superseded;
  private boolean closed;

  HostConnection(HostRecord host, LongSupplier clock, Consumer<HostConnection> closeListener) {
    this.host = host;
    this.clock = clock;
    this.closeListener = closeListener;
  }

  HostRecord getHost() {
    return host;
  }

  /** Returns whether the host's hello has arrived, and omits this type of request. Thread-safe. */
  boolean lacksRequest(Frame.Type type) {
    Session current = session;
    return current != null && !current.getCodec().isSupportedByPeer(type);
  }

  void openChannel(EventLoop eventLoop, ClientNetwork network) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    session =
                        new Session(
                            newChannel,
                            FrameCodec.Side.CLIENT,
                            host,
                            network.link(),
                            HostConnection.this);
                    network.interceptors().configureHostConnection(newChannel.pipeline());
                    newChannel.pipeline().addLast(HostConnection.this);
                  }
                });
    var _ =
        network
            .resolver()
            .resolveAddress(host.getAddress())
            .whenCompleteAsync(
                (address, error) -> {
                  if (error != null) {
                    close(HostException.Code.UNREACHABLE, error.toString());
                  } else if (!closed) {
                    ChannelFuture connecting = bootstrap.connect(address);
                    channel = connecting.channel();
                    connecting.addListener(result -> {
                      if (!result.isSuccess()) {
                        close(HostException.Code.UNREACHABLE, result.cause().toString());
                      }
                    });
                  }
                },
                eventLoop);
  }

  void enqueueCall(HostCall<?> call) {
    call.connection = this;
    call.startNanos = clock.getAsLong();
    call.progressNanos = call.startNanos;

    scheduleScan(call.startNanos, call.getRemainingNanos(call.startNanos));
    if (!hasCalls()) {
      busyTimeNanos = call.startNanos;
    }
    (call.request.type().isControl() ? controlCalls : queuedCalls).add(call);
  }

  /** Releases a call that was cancelled or timed out, and tells the host to drop it. */
  void withdrawCall(HostCall<?> call) {
    releaseCall(call);
    if (sentCalls.remove(call.sequence) != null) {
      requireNonNull(session).closeStreams(call.sequence);
      session.getCodec().discardPayload(call.sequence);
      session.writeControlFrame(Frame.Type.CANCEL, call.sequence, 0, 0);
    } else {
      nextScanNanos = clock.getAsLong();
    }
  }

  void changePriority(HostCall<?> call, Priority priority) {
    if (sentCalls.containsKey(call.sequence)) {
      requireNonNull(session).changePriority(call.sequence, priority);
    }
  }

  /**
   * Fails the calls that have timed out, and returns whether the connection needs further checks.
   */
  boolean expireCalls() {
    long clockNanos = clock.getAsLong();
    silentNanos += clockNanos - busyTimeNanos;
    busyTimeNanos = clockNanos;
    if (silentNanos > MAX_SILENCE.toNanos()) {
      close(HostException.Code.TIMEOUT, "the connection is silent");
    }
    if (clockNanos >= nextScanNanos) {
      scanCalls(clockNanos);
    }
    if (superseded && !hasCalls()) {
      close(HostException.Code.UNREACHABLE, "the host's secret changed");
    }
    return hasCalls();
  }

  /** Makes {@link #expireCalls} close the connection once its calls have ended. */
  void markSuperseded() {
    superseded = true;
  }

  private void scanCalls(long clockNanos) {
    nextScanNanos = clockNanos + MAX_SILENCE.toNanos();
    boolean expired = false;
    for (HostCall<?> call : listCalls()) {
      if (call.connection == null) {
        continue;
      }
      long remainingNanos = call.getRemainingNanos(clockNanos);
      if (remainingNanos > 0) {
        scheduleScan(clockNanos, remainingNanos);
      } else {
        withdrawCall(call);
        call.failCall(HostException.Code.TIMEOUT, "no progress before the timeout");
        expired = true;
      }
    }
    controlCalls.removeIf(call -> call.connection == null);
    queuedCalls.removeIf(call -> call.connection == null);
    if (expired) {
      sendQueuedCalls();
    }
  }

  private void scheduleScan(long clockNanos, long maxDelayNanos) {
    nextScanNanos = clockNanos + Math.min(nextScanNanos - clockNanos, maxDelayNanos);
  }

  private boolean hasCalls() {
    return !(sentCalls.isEmpty() && controlCalls.isEmpty() && queuedCalls.isEmpty());
  }

  void sendQueuedCalls() {
    if (sending || session == null || !session.getCodec().isHandshakeComplete()) {
      return;
    }
    sending = true;
    while (!controlCalls.isEmpty()) {
      writeCall(session, controlCalls.remove());
    }
    do {
      while (canSendCall()) {
        writeCall(session, queuedCalls.remove());
      }
      session.flushFrames();
    } while (canSendCall());
    sending = false;
  }

  void close(HostException.Code code, String cause) {
    if (closed) {
      return;
    }
    closed = true;
    closeListener.accept(this);
    if (session != null) {
      session.closeAllStreams();
    }
    if (channel != null) {
      var _ = channel.close();
    }
    List<HostCall<?>> calls = listCalls();
    sentCalls.clear();
    controlCalls.clear();
    queuedCalls.clear();
    for (HostCall<?> call : calls) {
      releaseCall(call);
      call.failCall(code, cause);
    }
  }

  private List<HostCall<?>> listCalls() {
    List<HostCall<?>> calls = new ArrayList<>(sentCalls.values());
    calls.addAll(controlCalls);
    calls.addAll(queuedCalls);
    return calls;
  }

  private boolean canSendCall() {
    return !queuedCalls.isEmpty()
        && sentCalls.size() < Frame.MAX_OPEN_REQUESTS
        && requireNonNull(channel).isWritable();
  }

  private void writeCall(Session target, HostCall<?> call) {
    if (lacksRequest(call.request.type())) {
      releaseCall(call);
      call.failCall(HostException.Code.UNSUPPORTED, "the host's release lacks this request");
    }
    if (call.isDone()) {
      return;
    }
    if (lastSequence == 0 && call.request.getInlineLength() > 0) {
      // A host buffers no payload until one frame has proved that the client holds the key.
      target.writeControlFrame(Frame.Type.CANCEL, 0, 0, 0);
    }
    Frame frame = call.request.withSequence(++lastSequence);
    byte[] payload = call.payload;
    call.payload = Frame.NO_PAYLOAD;
    call.sequence = lastSequence;
    call.progressNanos = clock.getAsLong();
    sentCalls.put(lastSequence, call);
    // The caller may reuse the payload array as soon as it has cancelled.
    if (frame.isSliced()) {
      target.getSender().sendPayload(frame, PayloadSource.ofArray(payload, call::isDone), () -> {});
    } else if (target.getWriter().writeFrame(frame, payload, 0, call::isDone)
        && Frame.isSliced(call.getTransferBytes())) {
      // Credit that travels with the request saves a round trip.
      target.getReceiver().openStream(call.sequence, frame.priority(), call.getTransferBytes());
    }
  }

  private static void releaseCall(HostCall<?> call) {
    call.connection = null;
    call.payload = Frame.NO_PAYLOAD;
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    HostCall<?> call = sentCalls.get(frame.sequence());
    if (frame.sequence() > lastSequence || (call != null && !call.acceptsResponse(frame))) {
      throw new CorruptedFrameException("the response does not match a request: " + frame);
    }
    return call == null ? FrameCodec.Admission.SKIP : FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    HostCall<?> call = requireNonNull(sentCalls.get(frame.sequence()));
    if (frame.isSliced()) {
      call.progressNanos = clock.getAsLong();
      PayloadReceiver receiver = requireNonNull(session).getReceiver();
      receiver.openStream(call.sequence, call.request.priority(), frame.payloadLength());
      receiver.receivePayload(frame, call.opener, content -> finishCall(call, frame, content));
    } else {
      finishCall(call, frame, payload);
    }
  }

  private void finishCall(HostCall<?> call, Frame response, byte[] payload) {
    sentCalls.remove(call.sequence);
    requireNonNull(session).closeStreams(call.sequence);
    releaseCall(call);
    call.completeCall(response, payload);
  }

  @Override
  public void handleProgress(long sequence, int byteCount) {
    HostCall<?> call = requireNonNull(sentCalls.get(sequence));
    call.progressNanos = clock.getAsLong();
    call.transferredBytes = byteCount;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ =
        context.writeAndFlush(
            requireNonNull(session).getCodec().encodeHello(), context.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    boolean blocked = lastSequence == 0 || sentCalls.size() >= Frame.MAX_OPEN_REQUESTS;
    try {
      if (closed) {
        return;
      }
      requireNonNull(session).getCodec().decodeBytes((ByteBuf) message);
      session.readLargePayload(this);
    } finally {
      ReferenceCountUtil.release(message);
    }
    silentNanos = 0;
    if (context.channel().isActive()
        && context.channel().bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      close(
          HostException.Code.TIMEOUT,
          "the host does not read: over " + MAX_UNSENT_BYTES + " bytes are unsent");
    } else if (blocked) {
      sendQueuedCalls();
    } else {
      session.flushFrames();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      context.executor().execute(this::sendQueuedCalls);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(HostException.Code.UNREACHABLE, "the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(
        cause instanceof CorruptedFrameException
            ? HostException.Code.UNAUTHENTICATED
            : HostException.Code.UNREACHABLE,
        cause.toString());
  }
}
