package io.wimbrel.testkit.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.util.concurrent.Future;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Adds a handler to the head of each connection's pipeline, but only once a fault or limit needs
 * it. Until then the connections run exactly as in production. Thread-safe.
 */
public final class HandlerInstaller {
  private final Supplier<ChannelHandler> handlerFactory;
  private final Set<Channel> unmodifiedChannels = ConcurrentHashMap.newKeySet();
  private volatile boolean installing;

  public HandlerInstaller(Supplier<ChannelHandler> handlerFactory) {
    this.handlerFactory = handlerFactory;
  }

  /** Call it on the connection's event loop. */
  public void addConnection(ChannelPipeline pipeline) {
    Channel channel = pipeline.channel();
    unmodifiedChannels.add(channel);
    channel.closeFuture().addListener(_ -> unmodifiedChannels.remove(channel));
    if (installing) {
      installHandler(channel);
    }
  }

  /** Blocks until every open connection has its handler. Later connections get one at once. */
  public void installHandlers() {
    installing = true;
    unmodifiedChannels.stream()
        .map(channel -> channel.eventLoop().submit(() -> installHandler(channel)))
        .toList()
        .forEach(Future::awaitUninterruptibly);
  }

  private void installHandler(Channel channel) {
    if (unmodifiedChannels.remove(channel)) {
      channel.pipeline().addFirst(handlerFactory.get());
    }
  }
}
