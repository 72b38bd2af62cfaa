package io.wimbrel.protocol.rpc;

import io.grpc.Attributes;
import io.grpc.ClientTransportFilter;
import io.grpc.Grpc;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.RevocationSet;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * The TLS connections of a transport, in both directions. It closes those of revoked nodes, which
 * gRPC has no API for, and so ends their streams. Thread-safe.
 */
public final class PeerConnections {
  /** The other end of a connection. */
  public record ConnectedPeer(NodeIdentity identity, String host) {}

  private final RevocationSet revocations;
  private final Set<Channel> connections = ConcurrentHashMap.newKeySet();

  PeerConnections(RevocationSet revocations) {
    this.revocations = revocations;
    revocations.addListener(this::closeRevokedConnections);
  }

  static NodeIdentity identifyPeer(Attributes connection) {
    try {
      return NodeIdentity.fromSession(
          Objects.requireNonNull(connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("the peer has no certificate", e);
    }
  }

  Channel createClientChannel() {
    return trackConnection(new EpollSocketChannel());
  }

  ServerChannel createServerChannel() {
    var channel = new EpollServerSocketChannel();
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                context.fireChannelRead(trackConnection((Channel) accepted));
              }
            });
    return channel;
  }

  /**
   * Returns a filter that fails a connection before its first call, unless the server has
   * expectedRole or is an administrator. Unlike a trust manager, it also sees resumed TLS sessions.
   */
  ClientTransportFilter createServerCheck(Role expectedRole) {
    return new ClientTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        NodeIdentity server = identifyPeer(attributes);
        if (revocations.isRevoked(server.name())) {
          throw createRefusal(server + " is revoked");
        } else if (!server.hasRole(expectedRole) && !server.hasRole(Role.ADMIN)) {
          throw createRefusal("expected the role " + expectedRole + ", but reached " + server);
        }
        return attributes;
      }
    };
  }

  private static RuntimeException createRefusal(String description) {
    return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
  }

  public Set<ConnectedPeer> listPeers() {
    Set<ConnectedPeer> peers = new HashSet<>();
    for (Channel connection : connections) {
      if (connection.remoteAddress() instanceof InetSocketAddress address) {
        findPeer(connection)
            .ifPresent(identity -> peers.add(new ConnectedPeer(identity, address.getHostString())));
      }
    }
    return peers;
  }

  private Channel trackConnection(Channel connection) {
    connections.add(connection);
    var _ = connection.closeFuture().addListener(_ -> connections.remove(connection));
    return connection;
  }

  /** A connection whose handshake ends later is checked against the new revocations anyway. */
  private void closeRevokedConnections() {
    for (Channel connection : connections) {
      ChannelHandlerContext firstHandler = connection.pipeline().firstContext();
      if (firstHandler != null
          && findPeer(connection).filter(peer -> revocations.isRevoked(peer.name())).isPresent()) {
        // This bypasses gRPC's handler, which would wait for the open streams to end.
        var _ = firstHandler.close();
      }
    }
  }

  /** Returns nothing until the handshake is complete. */
  private static Optional<NodeIdentity> findPeer(Channel connection) {
    SslHandler tls = connection.pipeline().get(SslHandler.class);
    try {
      return tls == null || !tls.handshakeFuture().isSuccess()
          ? Optional.empty()
          : Optional.of(NodeIdentity.fromSession(tls.engine().getSession()));
    } catch (SSLPeerUnverifiedException _) {
      return Optional.empty();
    }
  }
}
