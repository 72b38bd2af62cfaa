package io.wimbrel.host.server;

import io.netty.channel.ChannelPipeline;

/** Serves the authenticated requests of one host. Methods run on event loops and must not block. */
public interface RequestHandler {
  /** Must lead to exactly one response to, or abandonment of, the exchange. */
  void handleRequest(Exchange exchange);

  /** Called with the empty pipeline of each accepted connection. */
  default void configureConnection(ChannelPipeline pipeline) {}

  /** Returns whether the host's traffic bypasses the link that the process's hosts share. */
  default boolean hasOwnLink() {
    return false;
  }
}
