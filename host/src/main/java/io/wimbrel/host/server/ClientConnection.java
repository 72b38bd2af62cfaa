package io.wimbrel.host.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.PayloadSource;
import io.wimbrel.protocol.piece.Session;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection. It gives a sliced payload no credit until the process has memory for it.
 * It stops reading while there is no memory for an inline payload, too many requests are open, or
 * the client does not read its responses.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements Session.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /**
   * Above the client's limit, because a cancelled request stays open until the store has ended it.
   */
  private static final int MAX_OPEN_EXCHANGES = 2 * Frame.MAX_OPEN_REQUESTS;

  private static final int EXCHANGE_OVERHEAD_BYTES = 256;
  private static final int RETRY_MILLIS = 2;

  private final Channel channel;
  private final ServedHost host;
  private final ServerLimits limits;
  private final Session session;
  private final Long2ObjectMap<Exchange> exchanges = new Long2ObjectOpenHashMap<>();

  /**
   * The requests whose sliced payload is incomplete, with their memory; 0 while they wait for it.
   */
  private final Map<Long, Integer> reservationsBySequence = new HashMap<>();

  private final Queue<ByteBuf> input = new ArrayDeque<>(2);

  /** Memory reserved for the inline payload that is being received. */
  private int frameReservation;

  private long lastSequence;
  private boolean authenticated;
  private boolean receivedBytes;
  private boolean decoding;
  private @Nullable Future<?> stallCheck;

  ClientConnection(Channel channel, ServedHost host, ServerLimits limits) {
    this.channel = channel;
    this.host = host;
    this.limits = limits;
    session = new Session(channel, FrameCodec.Side.HOST, host.record(), host.link(), this);
  }

  ServedHost getHost() {
    return host;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long periodMillis = limits.stallTimeout().toMillis();
    stallCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfStalled, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    var _ = channel.writeAndFlush(session.getCodec().encodeHello(), channel.voidPromise());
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
    limits.inlineMemory().releaseBytes(frameReservation);
    frameReservation = 0;
    List.copyOf(reservationsBySequence.keySet()).forEach(this::cancelRequest);
    exchanges.values().forEach(Exchange::cancelRequest);
    session.closeAllStreams();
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
      session.getWriter().flushFrames();
    }
    int openCount =
        Math.max(
            exchanges.size() + reservationsBySequence.size(), session.getSender().getStreamCount());
    if (openCount >= MAX_OPEN_EXCHANGES || !channel.isWritable()) {
      var _ = channel.eventLoop().schedule(this::decodeInput, RETRY_MILLIS, TimeUnit.MILLISECONDS);
      return FrameCodec.Admission.DEFER;
    }
    int reservation = frame.isSliced() ? 0 : getReservation(frame);
    if (reservation > 0 && !reserveMemory(frame, () -> resumeDecoding(reservation))) {
      return FrameCodec.Admission.DEFER;
    }
    frameReservation = reservation;
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    authenticated = true;
    if (frame.type() == Frame.Type.CANCEL) {
      cancelRequest(frame.sequence());
      return;
    }
    if (frame.sequence() <= lastSequence) {
      throw new CorruptedFrameException(
          "sequence must exceed " + lastSequence + ", but was " + frame.sequence());
    }
    lastSequence = frame.sequence();
    frameReservation = 0;
    if (!frame.isSliced()) {
      openExchange(frame, payload);
      return;
    }
    reservationsBySequence.put(frame.sequence(), 0);
    if (reserveMemory(frame, () -> receivePayload(frame))) {
      receivePayload(frame);
    }
  }

  /**
   * Returns true if request has its memory now. Otherwise listener runs on the event loop once it
   * has.
   */
  private boolean reserveMemory(Frame request, Runnable listener) {
    return getMemory(request)
        .reserveBytes(
            request.priority(), getReservation(request), () -> executeTask(listener, () -> {}));
  }

  private void receivePayload(Frame request) {
    if (reservationsBySequence.replace(request.sequence(), getReservation(request)) == null) {
      limits.slicedMemory().releaseBytes(getReservation(request));
      return;
    }
    receivedBytes = true;
    session
        .getReceiver()
        .openStream(request.sequence(), request.priority(), request.payloadLength());
    session
        .getReceiver()
        .receivePayload(
            request,
            null,
            payload -> {
              reservationsBySequence.remove(request.sequence());
              openExchange(request, payload);
            });
  }

  private void openExchange(Frame request, byte[] payload) {
    var exchange = new Exchange(this, request, payload);
    exchanges.put(request.sequence(), exchange);
    host.traffic().recordReceivedFrame(request);
    if (request.type() == Frame.Type.READ && Frame.isSliced(request.secondArgument())) {
      session.getSender().expectCredit(request.sequence());
    }
    try {
      host.handler().handleRequest(exchange);
    } catch (RuntimeException e) {
      exchange.abandonRequest();
      throw e;
    }
  }

  private void cancelRequest(long sequence) {
    Exchange exchange = exchanges.get(sequence);
    if (exchange != null) {
      exchange.cancelRequest();
    }
    Integer reservation = reservationsBySequence.remove(sequence);
    if (reservation != null) {
      limits.slicedMemory().releaseBytes(reservation);
    }
    session.closeStreams(sequence);
  }

  /**
   * Frees the exchange. Then it runs responder on the event loop if the client awaits a response,
   * and otherwise discarder. Thread-safe.
   */
  void finishExchange(Exchange exchange, Runnable responder, Runnable discarder) {
    if (!channel.eventLoop().inEventLoop()) {
      executeTask(() -> finishExchange(exchange, responder, discarder), discarder);
      return;
    }
    Frame request = exchange.getRequest();
    boolean open = exchanges.remove(request.sequence()) != null;
    if (open && request.payloadLength() > 0) {
      getMemory(request).releaseBytes(getReservation(request));
    }
    if (!open || exchange.isCancelled()) {
      session.closeStreams(request.sequence());
      discarder.run();
      return;
    }
    responder.run();
    if (!decoding) {
      session.scheduleFlush();
    }
  }

  void writeResponse(Frame response, byte[] content) {
    if (response.isSliced()) {
      writeSlicedResponse(response, PayloadSource.ofArray(content, () -> false), () -> {});
    } else {
      session.getSender().closeStream(response.sequence());
      host.traffic().recordSentFrame(response);
      session.getWriter().writeFrame(response, content);
    }
  }

  void writeSlicedResponse(Frame response, PayloadSource source, Runnable endListener) {
    receivedBytes = true;
    session
        .getSender()
        .sendPayload(
            response,
            (writer, slice) -> {
              host.traffic().recordSentFrame(slice);
              return source.writeSlice(writer, slice);
            },
            endListener);
  }

  private RequestMemory getMemory(Frame request) {
    return request.isSliced() ? limits.slicedMemory() : limits.inlineMemory();
  }

  /** Requests without a payload reserve nothing, so a slow disk does not delay probes. */
  private static int getReservation(Frame frame) {
    return frame.payloadLength() == 0 ? 0 : frame.payloadLength() + EXCHANGE_OVERHEAD_BYTES;
  }

  /** Runs task on the event loop or, if the server is closing, fallback on this thread. */
  private void executeTask(Runnable task, Runnable fallback) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      fallback.run();
    }
  }

  /** Continues with the deferred frame, whose memory is now reserved. */
  private void resumeDecoding(int reservation) {
    if (channel.isActive()) {
      frameReservation = reservation;
      decodeInput();
    } else {
      limits.inlineMemory().releaseBytes(reservation);
    }
  }

  private void decodeInput() {
    FrameCodec codec = session.getCodec();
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
        session.readLargePayload(this);
      }
      if (channel.config().isAutoRead() != input.isEmpty()) {
        channel.config().setAutoRead(input.isEmpty());
      }
    } catch (RuntimeException e) {
      closeAfterError(e);
    }
    decoding = false;
    session.flushFrames();
  }

  /**
   * A client with an open payload sends a slice, credit or a receipt in every keepalive interval.
   */
  private void closeIfStalled() {
    boolean awaitsBytes =
        frameReservation > 0
            || session.getReceiver().getStreamCount() > 0
            || session.getSender().hasPayloads();
    if (!authenticated || (awaitsBytes && !receivedBytes)) {
      closeAfterError(new IOException("no progress for " + limits.stallTimeout()));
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
