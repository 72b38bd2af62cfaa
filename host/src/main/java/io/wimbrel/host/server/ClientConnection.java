package io.wimbrel.host.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.host.server.RequestMemory.Reservation;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.PayloadReceiver;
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
 * One accepted connection. Until the process has memory for a sliced payload, it gives only
 * keepalive credit. It stops reading while there is no memory for an inline payload, too many
 * requests are open, or the client does not read its responses.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements Session.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /**
   * Above the client's limit, because a cancelled request stays open until the store has ended it.
   */
  private static final int MAX_OPEN_EXCHANGES = 2 * Frame.MAX_OPEN_REQUESTS;

  private static final int EXCHANGE_OVERHEAD_BYTES = 256;
  private static final int RETRY_MILLIS = 2;

  /** A payload that waits for memory gets one byte of credit this often. */
  private static final int PAYLOAD_CHECK_MILLIS = 1000;

  /** Enough for longer than any client waits, and too few to complete a sliced payload. */
  private static final int MAX_KEEPALIVE_BYTES = 1024;

  /** A running client has given up its writes after this many checks without a byte. */
  private static final long MAX_SILENT_CHECK_COUNT =
      LinkScheduler.PROGRESS_TIMEOUT.toMillis() / PAYLOAD_CHECK_MILLIS;

  /** A request whose sliced payload is incomplete. */
  private static final class PendingPayload {
    final Reservation reservation;
    boolean admitted;
    int keepaliveBytes;

    PendingPayload(Reservation reservation) {
      this.reservation = reservation;
    }
  }

  private final Channel channel;
  private final ServedHost host;
  private final ServerLimits limits;
  private final Runnable authenticationListener;
  private final Session session;
  private final Runnable secretListener = () -> executeTask(this::closeIfRevoked, () -> {});
  private final Long2ObjectMap<Exchange> exchanges = new Long2ObjectOpenHashMap<>();

  private final Map<Long, PendingPayload> pendingPayloads = new HashMap<>();
  private final Queue<ByteBuf> input = new ArrayDeque<>(2);

  /** Memory reserved for the inline payload that is being received. */
  private @Nullable Reservation frameReservation;

  private long lastSequence;
  private boolean authenticated;
  private boolean receivedBytes;
  private boolean decoding;
  private boolean payloadCheckScheduled;
  private int silentCheckCount;
  private @Nullable Future<?> stallCheck;

  ClientConnection(
      Channel channel, ServedHost host, ServerLimits limits, Runnable authenticationListener) {
    this.authenticationListener = authenticationListener;
    this.channel = channel;
    this.host = host;
    this.limits = limits;
    session = new Session(channel, FrameCodec.Side.HOST, host.record(), host.link(), this);
    session.getCodec().setAcceptedSecrets(host.secrets()::getSecrets);
  }

  ServedHost getHost() {
    return host;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    host.secrets().addListener(secretListener);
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
    silentCheckCount = 0;
    input.add((ByteBuf) message);
    if (input.size() == 1) {
      decodeInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    host.secrets().removeListener(secretListener);
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
    input.forEach(ByteBuf::release);
    input.clear();
    if (frameReservation != null) {
      frameReservation.releaseMemory();
      frameReservation = null;
    }
    List.copyOf(pendingPayloads.keySet()).forEach(this::cancelRequest);
    exchanges.values().forEach(Exchange::cancelRequest);
    session.closeAllStreams();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterError(cause);
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    if (frame.type() == Frame.Type.CANCEL || frameReservation != null) {
      return getReservedAdmission();
    }
    if (!channel.isWritable()) {
      session.getWriter().flushFrames();
    }
    int openCount =
        Math.max(exchanges.size() + pendingPayloads.size(), session.getSender().getStreamCount());
    if (openCount >= MAX_OPEN_EXCHANGES || !channel.isWritable()) {
      var _ = channel.eventLoop().schedule(this::decodeInput, RETRY_MILLIS, TimeUnit.MILLISECONDS);
      return FrameCodec.Admission.DEFER;
    }
    // Requests without a payload reserve nothing, so a slow disk does not delay probes.
    if (frame.getInlineLength() > 0) {
      frameReservation = reserveMemory(limits.inlineMemory(), frame, this::decodeInput);
    }
    return getReservedAdmission();
  }

  private FrameCodec.Admission getReservedAdmission() {
    return frameReservation == null || frameReservation.isGranted()
        ? FrameCodec.Admission.ACCEPT
        : FrameCodec.Admission.DEFER;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    if (!authenticated) {
      authenticated = true;
      authenticationListener.run();
    }
    if (frame.type() == Frame.Type.CANCEL) {
      cancelRequest(frame.sequence());
      return;
    }
    if (frame.sequence() <= lastSequence) {
      throw new CorruptedFrameException(
          "sequence must exceed " + lastSequence + ", but was " + frame.sequence());
    }
    lastSequence = frame.sequence();
    if (frame.isSliced()) {
      receivePayload(frame);
    } else {
      Reservation reservation = frameReservation;
      frameReservation = null;
      openExchange(frame, payload, reservation);
    }
  }

  private void closeIfRevoked() {
    if (session.getCodec().isSecretRevoked()) {
      var _ = channel.close();
    }
  }

  /** Unless the memory is granted at once, listener runs on the event loop when it is. */
  private Reservation reserveMemory(RequestMemory memory, Frame request, Runnable listener) {
    return memory.reserveBytes(
        request.priority(),
        request.payloadLength() + EXCHANGE_OVERHEAD_BYTES,
        () -> executeTask(listener, () -> {}));
  }

  private void receivePayload(Frame request) {
    Reservation reservation =
        reserveMemory(limits.slicedMemory(), request, () -> admitPayload(request));
    pendingPayloads.put(request.sequence(), new PendingPayload(reservation));
    PayloadReceiver receiver = session.getReceiver();
    receiver.openLimitedStream(request.sequence(), request.priority(), request.payloadLength());
    receiver.receivePayload(
        request,
        null,
        payload -> {
          pendingPayloads.remove(request.sequence());
          openExchange(request, payload, reservation);
        });
    admitPayload(request);
    schedulePayloadCheck();
  }

  private void admitPayload(Frame request) {
    PendingPayload pending = pendingPayloads.get(request.sequence());
    if (pending != null && !pending.admitted && pending.reservation.isGranted()) {
      pending.admitted = true;
      session.getReceiver().raiseLimit(request.sequence(), request.payloadLength());
    }
  }

  private void schedulePayloadCheck() {
    if (!payloadCheckScheduled && !pendingPayloads.isEmpty()) {
      payloadCheckScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::checkPayloads, PAYLOAD_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Shows the client that its waiting writes are alive. While requests wait for memory, it also
   * takes back that of a client that is paused or cut off.
   */
  private void checkPayloads() {
    payloadCheckScheduled = false;
    silentCheckCount = input.isEmpty() && !pendingPayloads.isEmpty() ? silentCheckCount + 1 : 0;
    if (silentCheckCount > MAX_SILENT_CHECK_COUNT && limits.slicedMemory().hasWaiters()) {
      closeAfterError(new IOException("no progress while other requests wait for memory"));
      return;
    }
    pendingPayloads.forEach((sequence, pending) -> {
      if (!pending.admitted && pending.keepaliveBytes < MAX_KEEPALIVE_BYTES) {
        pending.keepaliveBytes++;
        session.getReceiver().raiseLimit(sequence, 1);
      }
    });
    schedulePayloadCheck();
  }

  private void openExchange(Frame request, byte[] payload, @Nullable Reservation reservation) {
    var exchange = new Exchange(this, request, payload, reservation);
    exchanges.put(request.sequence(), exchange);
    host.traffic().recordReceivedFrame(request);
    if (request.type().isRead() && Frame.isSliced(request.secondArgument())) {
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
    PendingPayload pending = pendingPayloads.remove(sequence);
    if (pending != null) {
      pending.reservation.releaseMemory();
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
    exchange.releaseMemory();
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

  /** Runs task on the event loop or, if the server is closing, fallback on this thread. */
  private void executeTask(Runnable task, Runnable fallback) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      fallback.run();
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
        (frameReservation != null && frameReservation.isGranted())
            || session.getReceiver().getStreamCount() > 0
            || session.getSender().hasPayloads();
    if (!authenticated || (awaitsBytes && !receivedBytes)) {
      closeAfterError(new IOException("no progress for " + limits.stallTimeout()));
    }
    receivedBytes = false;
  }

  void closeAfterError(Throwable cause) {
    if (cause instanceof IOException || cause instanceof CorruptedFrameException) {
      LOG.debug("Closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    var _ = channel.close();
  }
}
