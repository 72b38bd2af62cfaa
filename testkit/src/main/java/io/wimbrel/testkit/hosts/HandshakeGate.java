package io.wimbrel.testkit.hosts;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Keeps a connection that was accepted by an offline host silent until the host is online. */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  private static final int POLL_MILLIS = 200;
  private static final int MAX_HELD_BYTES = 1024;

  private final BooleanSupplier offline;
  private final ByteBuf heldBytes = Unpooled.buffer(64, MAX_HELD_BYTES);

  HandshakeGate(BooleanSupplier offline) {
    this.offline = offline;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      return;
    }
    if (offline.getAsBoolean()) {
      var _ =
          context
              .executor()
              .schedule(() -> channelActive(context), POLL_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      context.fireChannelActive().fireChannelRead(heldBytes).pipeline().remove(this);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      heldBytes.writeBytes((ByteBuf) message);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }
}
