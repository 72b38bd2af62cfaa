package io.wimbrel.protocol.rpc;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.util.MutableHandlerRegistry;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC channels and servers of one process. Both sides must present a cluster certificate that
 * is not revoked, and its role authorizes each call.
 */
public final class RpcTransport implements AutoCloseable {
  /**
   * The request header that holds the caller's {@link Role}, in lower case. It authorizes nothing.
   */
  public static final Metadata.Key<String> CALLER_ROLE =
      Metadata.Key.of("wimbrel-role", Metadata.ASCII_STRING_MARSHALLER);

  /** The request header that holds the caller's highest feature level. Level 1 omits it. */
  public static final Metadata.Key<String> CALLER_FEATURE_LEVEL =
      Metadata.Key.of("wimbrel-feature-level", Metadata.ASCII_STRING_MARSHALLER);

  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final int KEEPALIVE_SECONDS = 10;
  private static final int CONNECT_TIMEOUT_MS = 3000;

  /** Null keeps a call on the server's own executor, the I/O thread. */
  private record HandlerExecutors(Executor blockingExecutor, Set<String> nonBlockingMethods)
      implements ServerCallExecutorSupplier {
    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata callHeaders) {
      return nonBlockingMethods.contains(call.getMethodDescriptor().getFullMethodName())
          ? null
          : blockingExecutor;
    }
  }

  private final Metadata headers = new Metadata();
  private final Credentials credentials;
  private final NetworkInterceptors interceptors;
  private final PeerConnections connections;
  private final Map<Endpoint, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rpc", true));
  // Separate groups keep heartbeats and leases from queueing behind piece transfers.
  private final EventLoopGroup controlGroup = createEventLoopGroup("rpc-io", 8);
  private final EventLoopGroup pieceGroup = createEventLoopGroup("piece-io", 4);
  private final PeriodicTask reconnectTask;

  public RpcTransport(Role role, Credentials credentials, NetworkInterceptors interceptors) {
    this.credentials = credentials;
    this.interceptors = interceptors;
    connections = new PeerConnections(credentials.getRevocations());
    headers.put(CALLER_ROLE, role.toString());
    headers.put(CALLER_FEATURE_LEVEL, Integer.toString(FeatureLevels.getSupportedLevel()));
    reconnectTask =
        PeriodicTask.start("rpc-reconnect", Duration.ofMillis(500), this::reconnectChannels);
  }

  /** Loads the native and TLS libraries, which the first channel would otherwise wait for. */
  public static void loadLibraries() {
    Epoll.ensureAvailability();
    try {
      ReferenceCountUtil.release(GrpcSslContexts.forClient().build());
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot create a TLS client context", e);
    }
  }

  /** Returns the shared channel to endpoint. */
  public Channel getChannel(Endpoint endpoint, Role targetRole) {
    return channels.computeIfAbsent(endpoint, _ -> openChannel(endpoint, targetRole));
  }

  /**
   * Starts a server whose handlers may block. It stops at the latest when this transport closes.
   */
  public Server startServer(Endpoint endpoint, List<? extends BindableService> services) {
    return startServer(endpoint, createRegistry(services), Set.of());
  }

  /** Starts a server for services outside {@link RpcPermissions}. Only administrators may call. */
  public Server startAdminServer(Endpoint endpoint, List<? extends BindableService> services) {
    return startServer(
        endpoint,
        createRegistry(services),
        Set.of(),
        (caller, _) -> caller.hasRole(Role.ADMIN) ? null : caller + " is not an administrator");
  }

  private static MutableHandlerRegistry createRegistry(List<? extends BindableService> services) {
    var registry = new MutableHandlerRegistry();
    services.forEach(registry::addService);
    return registry;
  }

  /**
   * Starts a server whose services may change while it runs.
   *
   * @param nonBlockingMethods the full names of methods whose handlers never block. They run on the
   *     I/O thread, which saves at least three thread handoffs per call.
   */
  public Server startServer(
      Endpoint endpoint, MutableHandlerRegistry services, Set<String> nonBlockingMethods) {
    return startServer(endpoint, services, nonBlockingMethods, RpcPermissions::findMethodDenial);
  }

  private Server startServer(
      Endpoint endpoint,
      MutableHandlerRegistry services,
      Set<String> nonBlockingMethods,
      CallAuthorizer.MethodPolicy policy) {
    var authorizer = new CallAuthorizer(credentials.getRevocations(), policy);
    var tls =
        TlsServerCredentials.newBuilder()
            .keyManager(credentials.getTls().getKeyManagers())
            .trustManager(credentials.getTls().getTrustManagers())
            .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(endpoint.toBindAddress(), tls.build())
            .bossEventLoopGroup(controlGroup)
            .workerEventLoopGroup(controlGroup)
            .channelFactory(connections::createServerChannel)
            .addTransportFilter(authorizer)
            .directExecutor()
            .callExecutor(new HandlerExecutors(executor, nonBlockingMethods))
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .keepAliveTime(3L * KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(KEEPALIVE_SECONDS / 2, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    builder.fallbackHandlerRegistry(services);
    interceptors.getServerInterceptors().forEach(builder::intercept);
    // The last interceptor runs first.
    builder.intercept(authorizer);
    try {
      Server server = builder.build().start();
      servers.add(server);
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + endpoint + ": " + e.getCause(), e);
    }
  }

  /** Returns the epoll event loops for connections to hosts. */
  public EventLoopGroup getEventLoopGroup() {
    return pieceGroup;
  }

  public PeerConnections getConnections() {
    return connections;
  }

  RevocationSet getRevocations() {
    return credentials.getRevocations();
  }

  boolean isClosed() {
    return pieceGroup.isShuttingDown();
  }

  private ManagedChannel openChannel(Endpoint endpoint, Role targetRole) {
    var tls =
        TlsChannelCredentials.newBuilder()
            .keyManager(credentials.getTls().getKeyManagers())
            .trustManager(credentials.getTls().getTrustManagers());
    return NettyChannelBuilder.forAddress(endpoint.host(), endpoint.port(), tls.build())
        .overrideAuthority(TlsCredentials.CLUSTER_HOST_NAME)
        .eventLoopGroup(controlGroup)
        .channelFactory(connections::createClientChannel)
        .addTransportFilter(connections.createServerCheck(targetRole))
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .executor(executor)
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .intercept(interceptors.getClientInterceptors(targetRole))
        .build();
  }

  /** gRPC's reconnect backoff grows to two minutes, which would delay a restarted peer's return. */
  private void reconnectChannels() {
    for (ManagedChannel channel : channels.values()) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        channel.resetConnectBackoff();
      }
    }
  }

  private static EventLoopGroup createEventLoopGroup(String name, int coresPerThread) {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerThread);
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
  }

  @Override
  public void close() {
    reconnectTask.close();
    var pieceTermination = pieceGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    servers.forEach(Server::shutdownNow);
    channels.values().forEach(ManagedChannel::shutdownNow);
    // The executor stays open for late cancellation callbacks; its idle daemon threads expire.
    controlGroup.shutdownGracefully(20, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly(2000);
    pieceTermination.awaitUninterruptibly(2000);
  }
}
