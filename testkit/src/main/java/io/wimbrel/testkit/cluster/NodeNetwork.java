package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Ticker;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.testkit.link.HandlerInstaller;
import io.wimbrel.testkit.link.LinkConditions;
import io.wimbrel.testkit.link.LinkHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Applies a node's {@link NetworkTable}: limits its link to the hosts, delays its responses to
 * other sites, and silently drops its traffic with partitioned peers. A call or connection that
 * lost traffic fails when the partition ends, unless its deadline expires earlier.
 */
public final class NodeNetwork implements NetworkInterceptors, AutoCloseable {
  private static final Executor POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(NetworkTable.POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);

  /** Absent from operator commands, which are in no site. */
  private static final Metadata.Key<String> CALLER_SITE =
      Metadata.Key.of("wimbrel-test-site", Metadata.ASCII_STRING_MARSHALLER);

  private final NetworkTable table;
  private final HandlerInstaller link;
  private final HandlerInstaller hostPartitions = new HandlerInstaller(HostConnectionHandler::new);
  private final PeriodicTask installTask;

  public NodeNetwork(NetworkTable table) {
    this.table = table;
    link =
        LinkHandler.createLink(
            () -> new LinkConditions(false, 0, table.getBandwidthMbit()), Ticker.systemTicker());
    installHandlers();
    installTask =
        PeriodicTask.start(
            "node-network",
            Duration.ofMillis(NetworkTable.POLL_INTERVAL_MS),
            this::installHandlers);
  }

  private void installHandlers() {
    if (table.getBandwidthMbit() > 0) {
      link.installHandlers();
    }
    if (table.hasHadHostPartition()) {
      hostPartitions.installHandlers();
    }
  }

  /** Runs action on another thread once condition is false. */
  static void runWhenFalse(BooleanSupplier condition, Runnable action) {
    POLL_EXECUTOR.execute(() -> {
      if (condition.getAsBoolean()) {
        runWhenFalse(condition, action);
      } else {
        action.run();
      }
    });
  }

  @Override
  public List<ClientInterceptor> getClientInterceptors(Role targetRole) {
    var headers = new Metadata();
    headers.put(CALLER_SITE, Integer.toString(table.getSiteIndex()));
    return List.of(
        MetadataUtils.newAttachHeadersInterceptor(headers),
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new PartitionedClientCall<>(
                next.newCall(method, options), options, () -> table.isRolePartitioned(targetRole));
          }
        });
  }

  @Override
  public List<ServerInterceptor> getServerInterceptors() {
    return List.of(
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            Role callerRole =
                Role.valueOf(
                    requireNonNull(headers.get(RpcTransport.CALLER_ROLE)).toUpperCase(Locale.ROOT));
            String siteHeader = headers.get(CALLER_SITE);
            int callerSite =
                siteHeader == null ? table.getSiteIndex() : Integer.parseInt(siteHeader);
            boolean remote = callerSite != table.getSiteIndex();
            var partitionedCall =
                new PartitionedServerCall<>(
                    call,
                    () ->
                        table.isRolePartitioned(callerRole)
                            || (remote && table.isSitePartitioned(callerSite)));
            return partitionedCall.wrapListener(
                next.startCall(
                    remote
                        ? new DelayedServerCall<>(partitionedCall, table.getSiteLatency())
                        : partitionedCall,
                    headers));
          }
        });
  }

  @Override
  public void configureHostConnection(ChannelPipeline pipeline) {
    link.addConnection(pipeline);
    hostPartitions.addConnection(pipeline);
  }

  @Override
  public void close() {
    installTask.close();
  }

  private final class HostConnectionHandler extends ChannelDuplexHandler {
    private boolean dropping;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (shouldDrop(context)) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (shouldDrop(context)) {
        ReferenceCountUtil.release(message);
        promise.trySuccess();
      } else {
        var _ = context.write(message, promise);
      }
    }

    private boolean shouldDrop(ChannelHandlerContext context) {
      if (!dropping
          && context.channel().remoteAddress() instanceof InetSocketAddress host
          && table.isHostPartitioned(host.getPort())) {
        dropping = true;
        runWhenFalse(
            () -> table.isHostPartitioned(host.getPort()),
            () -> {
              var _ = context.close();
            });
      }
      return dropping;
    }
  }
}
