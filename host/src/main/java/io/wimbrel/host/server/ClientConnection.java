package io.wimbrel.host.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FileRegion;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.FrameWriter;
import io.wimbrel.protocol.piece.ReceiveBufferAllocator;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection. It stops reading while the process has no memory for the next payload,
 * too many requests are open, or the client does not read its responses.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements FrameCodec.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int MAX_OPEN_EXCHANGES = 4096;
  private static final int EXCHANGE_OVERHEAD_BYTES = 256;
  private static final int RETRY_MILLIS = 2;

  /** Small responses share a socket write up to the high watermark. */
  private static final WriteBufferWaterMark RESPONSE_WATERMARK =
      new WriteBufferWaterMark(32 << 10, 256 << 10);

  private final Channel channel;
  private final RequestHandler handler;
  private final RequestMemory memory;
  private final Duration stallTimeout;
  private final FrameCodec codec;
  private final Long2ObjectMap<Exchange> exchanges = new Long2ObjectOpenHashMap<>();
  private final Queue<ByteBuf> input = new ArrayDeque<>(2);
  private final FrameWriter writer;

  /** Memory reserved for the frame that is being received. */
  private int frameReservation;

  private boolean authenticated;
  private boolean receivedBytes;
  private boolean decoding;

  private @Nullable Future<?> stallCheck;

  ClientConnection(
      Channel channel,
      HostRecord host,
      RequestHandler handler,
      RequestMemory memory,
      Duration stallTimeout) {
    this.channel = channel;
    this.handler = handler;
    this.memory = memory;
    this.stallTimeout = stallTimeout;
    codec = new FrameCodec(FrameCodec.Side.HOST, host, this);
    channel.config().setRecvByteBufAllocator(new ReceiveBufferAllocator(codec));
    channel.config().setWriteBufferWaterMark(RESPONSE_WATERMARK);
    writer = new FrameWriter(channel, codec);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long periodMillis = stallTimeout.toMillis();
    stallCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfStalled, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    var _ = channel.writeAndFlush(codec.encodeHello(), channel.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input.add((ByteBuf) message);
    if (input.size() == 1) {
      decodeInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
    input.forEach(ByteBuf::release);
    input.clear();
    memory.releaseBytes(frameReservation);
    frameReservation = 0;
    List.copyOf(exchanges.values()).forEach(Exchange::cancelRequest);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterError(cause);
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    if (frame.type() == Frame.Type.CANCEL || frameReservation > 0) {
      return FrameCodec.Admission.ACCEPT;
    }
    if (!channel.isWritable()) {
      writer.flushFrames();
    }
    if (exchanges.size() >= MAX_OPEN_EXCHANGES || !channel.isWritable()) {
      var _ = channel.eventLoop().schedule(this::decodeInput, RETRY_MILLIS, TimeUnit.MILLISECONDS);
      return FrameCodec.Admission.DEFER;
    }
    int reservation = getReservation(frame);
    if (reservation > 0 && !memory.reserveBytes(reservation, () -> resumeDecoding(reservation))) {
      return FrameCodec.Admission.DEFER;
    }
    frameReservation = reservation;
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    authenticated = true;
    frameReservation = 0;
    if (frame.type() == Frame.Type.CANCEL) {
      Exchange exchange = exchanges.get(frame.firstArgument());
      if (exchange != null) {
        exchange.cancelRequest();
      }
      return;
    }
    var exchange = new Exchange(this, frame, payload);
    exchanges.put(frame.sequence(), exchange);
    try {
      handler.handleRequest(exchange);
    } catch (RuntimeException e) {
      exchange.abandonRequest();
      throw e;
    }
  }

  /** Frees the exchange and sends response, if there is one. Thread-safe. */
  void finishExchange(
      Exchange exchange, @Nullable Frame response, byte[] payload, @Nullable FileRegion region) {
    if (!channel.eventLoop().inEventLoop()) {
      try {
        channel.eventLoop().execute(() -> finishExchange(exchange, response, payload, region));
      } catch (RejectedExecutionException e) {
        ReferenceCountUtil.release(region);
      }
      return;
    }
    if (!releaseExchange(exchange) || response == null) {
      ReferenceCountUtil.release(region);
      return;
    }
    scheduleFlush();
    writer.writeFrame(response, payload);
    if (region != null) {
      writer.writeRegion(region);
    }
  }

  /** Sends a DATA response from the event loop. The exchange stays open if source throws. */
  void finishRead(Exchange exchange, Frame response, FrameWriter.PayloadSource source)
      throws IOException {
    scheduleFlush();
    writer.writeData(response, source);
    releaseExchange(exchange);
  }

  /** Returns whether the client awaits a response. */
  private boolean releaseExchange(Exchange exchange) {
    boolean open = exchanges.remove(exchange.getRequest().sequence()) != null;
    int reservation = getReservation(exchange.getRequest());
    if (open && reservation > 0) {
      memory.releaseBytes(reservation);
    }
    return open && !exchange.isCancelled();
  }

  private void scheduleFlush() {
    if (!writer.isFlushNeeded() && !decoding) {
      channel.eventLoop().execute(writer::flushFrames);
    }
  }

  /** Requests without a payload reserve nothing, so a slow disk does not delay probes. */
  private static int getReservation(Frame frame) {
    return frame.payloadLength() == 0 ? 0 : frame.payloadLength() + EXCHANGE_OVERHEAD_BYTES;
  }

  /** Continues with the deferred frame, whose memory is now reserved. Thread-safe. */
  private void resumeDecoding(int reservation) {
    try {
      channel
          .eventLoop()
          .execute(() -> {
            if (channel.isActive()) {
              frameReservation = reservation;
              decodeInput();
            } else {
              memory.releaseBytes(reservation);
            }
          });
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropping a deferred request, because the server is closing");
    }
  }

  private void decodeInput() {
    receivedBytes |= !input.isEmpty();
    decoding = true;
    try {
      while (channel.isActive() && !input.isEmpty()) {
        codec.decodeBytes(input.element());
        if (codec.isDeferred()) {
          break;
        }
        input.remove().release();
      }
      if (input.isEmpty()) {
        receivedBytes |= codec.readLargePayload(channel, this);
      }
      if (channel.config().isAutoRead() != input.isEmpty()) {
        channel.config().setAutoRead(input.isEmpty());
      }
    } catch (RuntimeException e) {
      closeAfterError(e);
    }
    decoding = false;
    writer.flushFrames();
  }

  private void closeIfStalled() {
    if (frameReservation > 0 && input.isEmpty()) {
      // Part of a large payload does not wake the event loop.
      decodeInput();
    }
    if (!authenticated || (frameReservation > 0 && !receivedBytes)) {
      closeAfterError(new IOException("no progress for " + stallTimeout));
    }
    receivedBytes = false;
  }

  private void closeAfterError(Throwable cause) {
    if (cause instanceof IOException || cause instanceof CorruptedFrameException) {
      LOG.debug("Closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    var _ = channel.close();
  }
}
