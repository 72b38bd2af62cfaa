package io.wimbrel.testkit.link;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries every byte of one connection over a link, as the first handler of its pipeline. */
public final class LinkHandler extends ChannelDuplexHandler {
  /** A connection that holds bytes notices a change of the conditions within this time. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Supplier<LinkConditions> conditions;
  private final Ticker clock;
  private final Flow inboundFlow;
  private final Flow outboundFlow;
  private @Nullable LinkInput input;
  private @Nullable LinkOutput output;
  private @Nullable ScheduledFuture<?> timer;
  private boolean sending;
  private boolean receiving;

  /** The connection was established while the link was down; the application does not know it. */
  private boolean activationPending;

  /** The application's side is closed. The real socket stays open while the link is down. */
  private boolean closed;

  private boolean inactiveFired;

  private LinkHandler(
      Supplier<LinkConditions> conditions, Ticker clock, LinkQueue inbound, LinkQueue outbound) {
    this.conditions = conditions;
    this.clock = clock;
    inboundFlow = new Flow(inbound);
    outboundFlow = new Flow(outbound);
  }

  /** Returns the installer of a new link, which all connections added to it share. */
  public static HandlerInstaller createLink(Supplier<LinkConditions> conditions, Ticker clock) {
    var inbound = new LinkQueue(clock.nanoTime());
    var outbound = new LinkQueue(clock.nanoTime());
    return new HandlerInstaller(() -> new LinkHandler(conditions, clock, inbound, outbound));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    input = new LinkInput(context, inboundFlow);
    output =
        new LinkOutput(
            context, outboundFlow, () -> scheduleUpdate(context, sending ? Long.MAX_VALUE : 0));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    activationPending = conditions.get().down();
    if (activationPending) {
      scheduleUpdate(context, POLL_NANOS);
    } else {
      context.fireChannelActive();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      ReferenceCountUtil.release(message);
    } else {
      inboundFlow.addBytes((ByteBuf) message);
      receiveBytes(context);
    }
  }

  /** {@link LinkInput} fires this event when the bytes arrive. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void read(ChannelHandlerContext context) {
    if (closed || inboundFlow.isEmpty()) {
      context.read();
    } else if (!receiving) {
      scheduleUpdate(context, 0);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (closed) {
      ReferenceCountUtil.release(message);
      promise.tryFailure(new ClosedChannelException());
    } else {
      requireNonNull(output).addWrite(message, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    // This flushes the writes that preceded the handler's installation.
    context.flush();
    if (isOpen(context)) {
      requireNonNull(output).markFlushed();
      sendBytes(context);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    discardBytes();
    if (conditions.get().down()) {
      promise.trySuccess();
      context.executor().execute(() -> channelInactive(context));
      // Reading on lets the socket notice when the peer closes it.
      context.channel().config().setAutoRead(true);
      scheduleUpdate(context, POLL_NANOS);
    } else {
      var _ = context.close(promise);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardBytes();
    if (!inactiveFired) {
      inactiveFired = true;
      context.fireChannelInactive();
    }
  }

  private boolean isOpen(ChannelHandlerContext context) {
    return !closed && context.channel().isActive();
  }

  private void discardBytes() {
    if (!closed) {
      closed = true;
      requireNonNull(input).discardBytes();
      requireNonNull(output).discardBytes();
    }
  }

  private void sendBytes(ChannelHandlerContext context) {
    LinkConditions current = conditions.get();
    if (current.down()) {
      scheduleUpdate(context, POLL_NANOS);
    } else if (!sending && isOpen(context)) {
      long nowNanos = clock.nanoTime();
      outboundFlow.setConditions(current, nowNanos);
      sending = true;
      try {
        scheduleUpdate(context, requireNonNull(output).transferBytes(nowNanos));
      } catch (IOException e) {
        var _ = context.fireExceptionCaught(e).close();
      } finally {
        sending = false;
      }
    }
  }

  private void receiveBytes(ChannelHandlerContext context) {
    LinkConditions current = conditions.get();
    if (current.down() || activationPending) {
      requireNonNull(input).throttleSocket();
      scheduleUpdate(context, POLL_NANOS);
    } else if (isOpen(context)) {
      if (current.bandwidthMbit() > 0) {
        requireNonNull(input).limitReceiveBuffer();
      }
      long nowNanos = clock.nanoTime();
      inboundFlow.setConditions(current, nowNanos);
      receiving = true;
      scheduleUpdate(context, requireNonNull(input).transferBytes(nowNanos));
      receiving = false;
    }
  }

  private void updateConnection(ChannelHandlerContext context) {
    timer = null;
    if (conditions.get().down()) {
      scheduleUpdate(context, POLL_NANOS);
    } else if (closed) {
      var _ = context.close();
    } else {
      if (activationPending) {
        channelActive(context);
      }
      sendBytes(context);
      receiveBytes(context);
    }
  }

  /** Runs {@link #updateConnection} within delayNanos; Long.MAX_VALUE requests nothing. */
  private void scheduleUpdate(ChannelHandlerContext context, long delayNanos) {
    if (delayNanos == Long.MAX_VALUE || !context.channel().isOpen()) {
      return;
    }
    long boundedNanos = Math.clamp(delayNanos, 0, POLL_NANOS);
    if (timer != null) {
      if (timer.getDelay(TimeUnit.NANOSECONDS) <= boundedNanos) {
        return;
      }
      timer.cancel(false);
    }
    timer =
        context
            .executor()
            .schedule(() -> updateConnection(context), boundedNanos, TimeUnit.NANOSECONDS);
  }
}
