package io.wimbrel.testkit.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;

/**
 * The receiving half of an emulated socket. It stops reading the real socket while the link is
 * busy, so the peer's writes block. Confined to the event loop.
 */
final class LinkInput {
  /** Linux doubles this value. A smaller buffer than two loopback packets would stall TCP. */
  private static final int RECEIVE_BUFFER_BYTES = 64 << 10;

  private final ChannelHandlerContext context;
  private final Flow flow;
  private boolean receiveBufferLimited;
  private boolean discarding;

  /** Whether this object, and not the application, turned the channel's auto-read off. */
  private boolean throttled;

  LinkInput(ChannelHandlerContext context, Flow flow) {
    this.context = context;
    this.flow = flow;
  }

  /** Automatic tuning would let the real socket accept megabytes that have not crossed the link. */
  void limitReceiveBuffer() {
    if (!receiveBufferLimited) {
      receiveBufferLimited = true;
      context.channel().config().setOption(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
    }
  }

  /** Moves the bytes that are due, and returns the time until more are. */
  long transferBytes(long nowNanos) {
    ChannelConfig config = context.channel().config();
    if (throttled) {
      // The application must see, and be able to change, its own setting while it receives bytes.
      throttled = false;
      config.setAutoRead(true);
    }
    flow.sendPackets(nowNanos);
    while (config.isAutoRead() && flow.deliverPacket(nowNanos, this::deliverBuffer)) {
      context.fireChannelReadComplete();
    }
    if (!config.isAutoRead()) {
      return flow.getSendDelayNanos(nowNanos);
    }
    if (flow.getUnsentBytes() > 0) {
      throttleSocket();
    } else {
      context.read();
    }
    return Math.min(flow.getSendDelayNanos(nowNanos), flow.getArrivalDelayNanos(nowNanos));
  }

  /** Stops reading the real socket until the next {@link #transferBytes}. */
  void throttleSocket() {
    throttled |= context.channel().config().isAutoRead();
    context.channel().config().setAutoRead(false);
  }

  void discardBytes() {
    discarding = true;
    flow.discardBytes();
  }

  private void deliverBuffer(ByteBuf buffer) {
    if (discarding) {
      buffer.release();
    } else {
      context.fireChannelRead(buffer);
    }
  }
}
