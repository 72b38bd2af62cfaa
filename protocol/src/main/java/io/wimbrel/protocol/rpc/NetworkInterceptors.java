package io.wimbrel.protocol.rpc;

import io.grpc.ClientInterceptor;
import io.grpc.ServerInterceptor;
import io.netty.channel.ChannelPipeline;
import io.wimbrel.protocol.node.Role;
import java.util.List;

/** Lets the program that embeds a node intercept all of its cluster traffic. */
public interface NetworkInterceptors {
  NetworkInterceptors NONE = new NetworkInterceptors() {};

  default List<ClientInterceptor> getClientInterceptors(Role targetRole) {
    return List.of();
  }

  /** The caller's role is in the request header {@code RpcTransport.CALLER_ROLE}. */
  default List<ServerInterceptor> getServerInterceptors() {
    return List.of();
  }

  /**
   * Called with the empty pipeline of each outgoing connection to a host. A handler may be added to
   * its head at any time: the connection reads the socket directly only while its own is first.
   */
  default void configureHostConnection(ChannelPipeline pipeline) {}
}
