package io.wimbrel.transfer.host;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.FrameWriter;
import io.wimbrel.protocol.piece.ReceiveBufferAllocator;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The multiplexed connection to one host. A call is encoded only when the socket can take it, so a
 * slow host holds at most one piece in direct memory, and client calls overtake queued background
 * calls.
 */
final class HostConnection extends ChannelInboundHandlerAdapter implements FrameCodec.Listener {
  /** A connection without responses is replaced after this time, once no call waits on it. */
  private static final long IDLE_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After this time it is replaced even if calls wait on it. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final HostRecord host;
  private final TimeoutWheel timeouts;
  private final Runnable closeListener;
  private final FrameCodec codec;
  private final Queue<HostCall<?>> clientCalls = new ArrayDeque<>(2);
  private final Queue<HostCall<?>> backgroundCalls = new ArrayDeque<>(2);
  private final Long2ObjectMap<HostCall<?>> sentCalls = new Long2ObjectOpenHashMap<>();
  private @Nullable Channel channel;
  private @Nullable FrameWriter writer;
  private long lastSequence;
  private int callCount;
  private boolean awaitingResponse;
  private long silenceStartNanos;

  private boolean sending;
  private boolean closed;

  HostConnection(HostRecord host, TimeoutWheel timeouts, Runnable closeListener) {
    this.host = host;
    this.timeouts = timeouts;
    this.closeListener = closeListener;
    codec = new FrameCodec(FrameCodec.Side.CLIENT, host, this);
  }

  HostRecord getHost() {
    return host;
  }

  boolean hasAddress(String address) {
    return host.getAddress().equals(address);
  }

  void openChannel(EventLoop eventLoop, NetworkInterceptors interceptors) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new ReceiveBufferAllocator(codec))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    interceptors.configureHostConnection(newChannel.pipeline());
                    newChannel.pipeline().addLast(HostConnection.this);
                  }
                });
    // Name resolution blocks, so it stays off the event loop.
    var _ =
        CompletableFuture.supplyAsync(
                () -> Endpoint.parse(host.getAddress()).toSocketAddress(),
                Thread::startVirtualThread)
            .whenCompleteAsync(
                (address, error) -> {
                  if (error != null) {
                    close(HostException.Code.UNREACHABLE, error.toString());
                  } else if (address.isUnresolved()) {
                    close(HostException.Code.UNREACHABLE, "the host name does not resolve");
                  } else if (!closed) {
                    ChannelFuture connecting = bootstrap.connect(address);
                    channel = connecting.channel();
                    writer = new FrameWriter(channel, codec);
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
    callCount++;
    (call.request.background() ? backgroundCalls : clientCalls).add(call);
  }

  /** Releases a call that was cancelled or timed out, and tells the host to drop it. */
  void withdrawCall(HostCall<?> call) {
    releaseCall(call);
    if (sentCalls.remove(call.sequence) != null) {
      codec.discardPayload(call.sequence);
      writeCancel(call.sequence);
    }
    long nowNanos = System.nanoTime();
    if (!awaitingResponse) {
      awaitingResponse = true;
      silenceStartNanos = nowNanos;
    }
    long silenceNanos = nowNanos - silenceStartNanos;
    if (callCount == 0
        ? silenceNanos > IDLE_SILENCE_NANOS
        : !call.isCancelled() && silenceNanos > MAX_SILENCE_NANOS) {
      close(HostException.Code.TIMEOUT, "the connection is silent");
    }
  }

  void sendQueuedCalls() {
    Channel target = channel;
    if (sending || target == null || !codec.isHandshakeComplete()) {
      return;
    }
    sending = true;
    do {
      while (!closed && target.isWritable() && hasQueuedCalls()) {
        writeCall((clientCalls.isEmpty() ? backgroundCalls : clientCalls).remove());
      }
      requireNonNull(writer).flushFrames();
    } while (!closed && target.isWritable() && hasQueuedCalls());
    sending = false;
  }

  void close(HostException.Code code, String cause) {
    if (closed) {
      return;
    }
    closed = true;
    closeListener.run();
    if (channel != null) {
      var _ = channel.close();
    }
    for (Collection<HostCall<?>> calls :
        List.of(sentCalls.values(), clientCalls, backgroundCalls)) {
      for (HostCall<?> call : calls) {
        releaseCall(call);
        call.failCall(code, cause);
      }
      calls.clear();
    }
  }

  private boolean hasQueuedCalls() {
    return !clientCalls.isEmpty() || !backgroundCalls.isEmpty();
  }

  private void writeCall(HostCall<?> call) {
    if (call.isDone()) {
      return;
    }
    if (lastSequence == 0 && call.payload.length > 0) {
      // A host buffers no payload until one frame has proved that the client holds the key.
      writeCancel(0);
    }
    Frame frame = call.request.withSequence(++lastSequence);
    if (!requireNonNull(writer).writeFrame(frame, call.payload, call::isDone)) {
      // The caller cancelled during the copy, and may already have reused the payload array.
      return;
    }
    call.sequence = lastSequence;
    call.payload = Frame.NO_PAYLOAD;
    sentCalls.put(lastSequence, call);
  }

  private void writeCancel(long sequence) {
    var frame = new Frame(Frame.Type.CANCEL, false, ++lastSequence, Frame.NO_KEY, sequence, 0, 0);
    requireNonNull(writer).writeFrame(frame, Frame.NO_PAYLOAD);
  }

  private void releaseCall(HostCall<?> call) {
    timeouts.removeCall(call);
    call.connection = null;
    call.payload = Frame.NO_PAYLOAD;
    callCount--;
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
  public @Nullable PieceOpener findOpener(Frame frame) {
    return requireNonNull(sentCalls.get(frame.sequence())).opener;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    HostCall<?> call = requireNonNull(sentCalls.remove(frame.sequence()));
    awaitingResponse = false;
    releaseCall(call);
    call.completeCall(frame, payload);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ = context.writeAndFlush(codec.encodeHello(), context.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      codec.decodeBytes((ByteBuf) message);
      codec.readLargePayload(context.channel(), this);
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (lastSequence == 0) {
      sendQueuedCalls();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    sendQueuedCalls();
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
