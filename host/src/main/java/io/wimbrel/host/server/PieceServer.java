package io.wimbrel.host.server;

import com.google.common.collect.ImmutableList;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.wimbrel.host.store.DiskReadQueue;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.HostRecord;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The event loops, read threads and request memory that the hosts of one process share. */
public final class PieceServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS_PER_HOST = 4096;

  /** For all hosts of the process together, because they share its file descriptors. */
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 4096;

  private static final int KEEPALIVE_SECONDS = 60;
  private static final int EVENT_LOOP_COUNT = 4;

  /**
   * Further hosts use half of the loops: a large fleet has small pieces, and fewer loops wake less
   * often.
   */
  private static final int SMALL_FLEET_HOSTS = 64;

  /** A listening host. Closing it also closes its connections. */
  public record Listener(int port, ChannelGroup channels) implements AutoCloseable {
    @Override
    public void close() {
      channels.close().awaitUninterruptibly();
    }
  }

  private final EventLoopGroup eventLoops;
  private final ServerLimits limits;

  /**
   * Separate schedulers on one link would divide it unevenly, report their shares as rates, and not
   * order each other's flows; see journal/shared-host-links.md.
   */
  private final Link machineLink;

  private final UnauthenticatedConnections unauthenticated =
      new UnauthenticatedConnections(MAX_UNAUTHENTICATED_CONNECTIONS);
  private final DiskReadQueue reads = new DiskReadQueue();

  /** Gives inline payloads and sliced payloads a sixth of the heap each, up to 256 MiB. */
  public PieceServer() {
    this(
        EVENT_LOOP_COUNT,
        Math.clamp(Runtime.getRuntime().maxMemory() / 6, 16 << 20, 256 << 20),
        Duration.ofSeconds(30));
  }

  /**
   * A connection is closed if it is unauthenticated, or silent within a payload, for stallTimeout.
   */
  public PieceServer(int eventLoopCount, int requestMemoryBytes, Duration stallTimeout) {
    limits =
        new ServerLimits(
            new RequestMemory(requestMemoryBytes),
            new RequestMemory(requestMemoryBytes),
            stallTimeout);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            eventLoopCount, new DefaultThreadFactory("piece-io"), EpollIoHandler.newFactory());
    machineLink = Link.createHostLink(TaskTimer.createSystemTimer(eventLoops.next()));
  }

  private EventLoop selectEventLoop(int hostIndex) {
    List<EventExecutor> loops = ImmutableList.copyOf(eventLoops);
    int loopCount = hostIndex < SMALL_FLEET_HOSTS ? loops.size() : Math.ceilDiv(loops.size(), 2);
    return (EventLoop) loops.get(hostIndex % loopCount);
  }

  /** Serves the process's host at hostIndex. All of its connections share one event loop. */
  public Listener openListener(
      InetSocketAddress address,
      int hostIndex,
      HostRecord host,
      HostSecrets secrets,
      RequestHandler handler) {
    EventLoop eventLoop = selectEventLoop(hostIndex);
    ChannelGroup channels = new DefaultChannelGroup(eventLoop, true);
    ChannelGroup authenticated = new DefaultChannelGroup(eventLoop);
    var servedHost =
        new ServedHost(
            host,
            secrets,
            handler,
            handler.hasOwnLink()
                ? Link.createHostLink(TaskTimer.createSystemTimer(eventLoop))
                : machineLink,
            new TrafficCounters());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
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
                    channels.add(channel);
                    unauthenticated.addConnection(channel);
                    handler.configureConnection(channel.pipeline());
                    channel
                        .pipeline()
                        .addLast(
                            new ClientConnection(
                                channel,
                                servedHost,
                                limits,
                                () -> admitConnection(channel, authenticated)));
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

  /** Moves channel, whose peer holds the key, to the authenticated connections of its host. */
  private void admitConnection(Channel channel, ChannelGroup authenticated) {
    if (authenticated.size() >= MAX_CONNECTIONS_PER_HOST) {
      throw new CorruptedFrameException(
          "a host accepts at most " + MAX_CONNECTIONS_PER_HOST + " connections");
    }
    unauthenticated.removeConnection(channel);
    authenticated.add(channel);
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
