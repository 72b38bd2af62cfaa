package io.wimbrel.testkit.hosts;

import io.netty.channel.EventLoop;
import io.wimbrel.host.server.Exchange;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a host's network link. It carries one transfer at a time; a client transfer
 * preempts a background transfer, and a cancelled one stops using the link. Confined to one event
 * loop.
 */
final class ShapedLink {
  private static final class Transfer {
    final Exchange exchange;
    long remainingNanos;

    Transfer(Exchange exchange, long remainingNanos) {
      this.exchange = exchange;
      this.remainingNanos = remainingNanos;
    }
  }

  private final EventLoop eventLoop;
  private final Consumer<Exchange> receiver;
  private final Queue<Transfer> clientTransfers = new ArrayDeque<>(2);
  private final Queue<Transfer> backgroundTransfers = new ArrayDeque<>(2);
  private long updateTimeNanos;
  private @Nullable Future<?> timer;

  /** The receiver gets every exchange once, cancelled ones included. */
  ShapedLink(EventLoop eventLoop, Consumer<Exchange> receiver) {
    this.eventLoop = eventLoop;
    this.receiver = receiver;
  }

  void startTransfer(Exchange exchange, long durationNanos) {
    advanceTime();
    (exchange.getRequest().background() ? backgroundTransfers : clientTransfers)
        .add(new Transfer(exchange, durationNanos));
    exchange.setCancelListener(this::updateLink);
    updateLink();
  }

  private void updateLink() {
    advanceTime();
    if (timer != null) {
      timer.cancel(false);
    }
    Transfer current = getCurrentQueue().peek();
    timer =
        current == null
            ? null
            : eventLoop.schedule(this::updateLink, current.remainingNanos, TimeUnit.NANOSECONDS);
  }

  private void advanceTime() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - updateTimeNanos;
    updateTimeNanos = nowNanos;
    for (boolean started = true; !getCurrentQueue().isEmpty(); started = false) {
      Transfer current = getCurrentQueue().element();
      if (started || !current.exchange.isCancelled()) {
        long usedNanos = Math.min(elapsedNanos, current.remainingNanos);
        elapsedNanos -= usedNanos;
        current.remainingNanos -= usedNanos;
      }
      if (current.remainingNanos > 0 && !current.exchange.isCancelled()) {
        return;
      }
      receiver.accept(getCurrentQueue().remove().exchange);
    }
  }

  private Queue<Transfer> getCurrentQueue() {
    return clientTransfers.isEmpty() ? backgroundTransfers : clientTransfers;
  }
}
