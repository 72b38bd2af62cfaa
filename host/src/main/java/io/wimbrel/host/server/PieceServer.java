package io.wimbrel.host.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wimbrel.host.store.DiskReadQueue;
import io.wimbrel.protocol.v1.HostRecord;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The event loops, read threads and request memory that the hosts of one process share. */
public final class PieceServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS_PER_HOST = 4096;
  private static final int KEEPALIVE_SECONDS = 60;

  /** A listening host. Closing it also closes its connections. */
  public record Listener(int port, ChannelGroup channels) implements AutoCloseable {
    @Override
    public void close() {
      channels.close().awaitUninterruptibly();
    }
  }

  private final EventLoopGroup eventLoops;
  private final RequestMemory memory;
  private final Duration stallTimeout;
  private final DiskReadQueue reads = new DiskReadQueue();

  /** Gives unanswered requests a quarter of the heap, up to 128 MiB. */
  public PieceServer(int eventLoopCount) {
    this(
        eventLoopCount,
        Math.clamp(Runtime.getRuntime().maxMemory() / 4, 16 << 20, 128 << 20),
        Duration.ofSeconds(10));
  }

  /**
   * A connection is closed if it is unauthenticated, or silent within a frame, for stallTimeout.
   */
  public PieceServer(int eventLoopCount, int requestMemoryBytes, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    memory = new RequestMemory(requestMemoryBytes);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            eventLoopCount, new DefaultThreadFactory("piece-io"), EpollIoHandler.newFactory());
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  /** Serves one host on hostLoops, which is this server's group or one of its loops. */
  public Listener openListener(
      InetSocketAddress address,
      EventLoopGroup hostLoops,
      HostRecord host,
      RequestHandler handler) {
    ChannelGroup channels = new DefaultChannelGroup(hostLoops.next(), true);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(hostLoops)
            .channel(EpollServerSocketChannel.class)

            // These close the connections of clients that vanished without a FIN or RST segment.
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS / 4)
            .childOption(EpollChannelOption.TCP_USER_TIMEOUT, 2 * KEEPALIVE_SECONDS * 1000)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (channels.size() > MAX_CONNECTIONS_PER_HOST) {
                      var _ = channel.close();
                      return;
                    }
                    channels.add(channel);
                    handler.configureConnection(channel.pipeline());
                    channel
                        .pipeline()
                        .addLast(
                            new ClientConnection(channel, host, handler, memory, stallTimeout));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IllegalStateException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    channels.add(binding.channel());
    return new Listener(((InetSocketAddress) binding.channel().localAddress()).getPort(), channels);
  }

  void executeRead(int rank, Runnable action) {
    reads.executeRead(rank, action);
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    reads.close();
  }
}
