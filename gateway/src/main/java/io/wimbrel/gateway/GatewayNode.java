package io.wimbrel.gateway;

import io.grpc.MethodDescriptor;
import io.micrometer.core.instrument.Gauge;
import io.wimbrel.gateway.accounting.AccessLog;
import io.wimbrel.gateway.accounting.RequestMeter;
import io.wimbrel.gateway.accounting.RotatingFile;
import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.gateway.api.S3Handler;
import io.wimbrel.gateway.auth.ClusterSubscriberDirectory;
import io.wimbrel.gateway.storage.EpochHolds;
import io.wimbrel.gateway.storage.ObjectStore;
import io.wimbrel.gateway.storage.ReadRetryPolicy;
import io.wimbrel.gateway.storage.ShardCaller;
import io.wimbrel.protocol.billing.UsageReporter;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.transfer.Transfers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.RequestLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway role: serves S3, over TLS unless it is on loopback without s3_certificate_file. */
public final class GatewayNode implements Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayNode.class);

  private final ResourceStack resources = new ResourceStack();

  private record RemoteShards(MetadataClient metadata) implements ShardCaller {
    @Override
    public <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q request) {
      return metadata.awaitShardCall(shardId, method, request);
    }

    @Override
    public <Q, R> CompletableFuture<R> startCall(
        int shardId, MethodDescriptor<Q, R> method, Q request) {
      return metadata.callShard(shardId, method, request);
    }
  }

  private GatewayNode() {}

  /** Returns once the subscribers and hosts are known and the port accepts requests. */
  public static GatewayNode start(NodeContext context) {
    var node = new GatewayNode();
    try {
      node.startComponents(context);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void startComponents(NodeContext context) {
    ClusterView view = resources.addResource(ClusterView.start(context.metadata()));
    view.awaitSnapshot();
    Transfers transfers =
        resources.addResource(
            Transfers.open(context, view).startWarmup(CompletableFuture.completedFuture(true)));

    ClusterConfig config = context.config();
    var epochHolds =
        new EpochHolds(lease ->
            view.getSnapshot().getFeatureLevel() < FeatureLevels.LEVEL_3
                ? CompletableFuture.completedFuture(true)
                : context
                    .metadata()
                    .callShard(
                        lease.getShardId(),
                        NamespaceServiceGrpc.getRenewEpochLeaseMethod(),
                        lease));
    resources.addResource(
        PeriodicTask.start("epoch-leases", EpochHolds.RENEWAL_INTERVAL, epochHolds::renewLeases));
    long heapBytes = Runtime.getRuntime().maxMemory();
    GatewayLimits limits = computeLimits(config.gatewayMemoryMib(), heapBytes);
    LOGGER.info(
        "The heap admits {} concurrent requests, and {} per subscriber and direction",
        limits.maxRequests(),
        limits.maxRequestsPerSubscriber());
    var store =
        new ObjectStore(
            transfers.getReader(),
            transfers.getWriter(),
            epochHolds,
            config.dataPieces() * config.pieceBytes(),
            computeMemoryBytes(config.gatewayMemoryMib(), heapBytes),
            limits.admissionTimeout(),
            ReadRetryPolicy.createDefault(config.dataPieces()));
    var subscribers = new ClusterSubscriberDirectory(view, context.metadata());
    var handler =
        new S3Handler(
            subscribers,
            config.s3Domain(),
            new RemoteShards(context.metadata()),
            store,
            limits,
            context.metrics());
    RequestLog requestLog = openRequestLog(context, view);
    Endpoint address = context.listenAddress();
    if (config.s3CertificateFile().isEmpty()) {
      startServer(
          context,
          address.isLoopback() ? null : context.credentials().createSslContext(),
          handler,
          requestLog,
          limits,
          subscribers);
      return;
    }
    var reloader =
        new CertificateReloader(
            Path.of(config.s3CertificateFile()), Path.of(config.s3PrivateKeyFile()));
    GatewayServer server =
        startServer(context, reloader.getSslContext(), handler, requestLog, limits, subscribers);
    resources.addResource(
        PeriodicTask.start(
            "s3-certificate",
            CertificateReloader.POLL_INTERVAL,
            () -> reloader.reloadCertificate(server)));
    Gauge.builder(
            "wimbrel.gateway.certificate.expiry.timestamp.seconds",
            () -> reloader.getExpiry().getEpochSecond())
        .register(context.metrics());
  }

  /** Without a data directory, the access log is part of the process's log. */
  private RequestLog openRequestLog(NodeContext context, ClusterView view) {
    Consumer<String> output =
        context.dataDirectory().toString().isEmpty()
            ? LoggerFactory.getLogger(AccessLog.class)::info
            : resources.addResource(new RotatingFile(context.dataDirectory().resolve("access.log")))
                ::appendLine;
    var reporter =
        resources.addResource(new UsageReporter(context, view, UsageKind.USAGE_KIND_SUBSCRIBER));
    return new RequestLog.Collection(new RequestMeter(reporter::addUsage), new AccessLog(output));
  }

  private GatewayServer startServer(
      NodeContext context,
      @Nullable SSLContext sslContext,
      S3Handler handler,
      RequestLog requestLog,
      GatewayLimits limits,
      ClusterSubscriberDirectory subscribers) {
    return resources.addResource(
        new GatewayServer(
            context.listenAddress().toBindAddress(),
            sslContext,
            handler,
            requestLog,
            limits.getMaxIdleConnections(),
            subscribers::isLeaderReachable,
            Duration.ofSeconds(context.config().gatewayDrainS())));
  }

  /** By default half of the heap remains for requests, listings, chunk records and garbage. */
  private static long computeMemoryBytes(int configuredMib, long heapBytes) {
    return configuredMib == 0 ? heapBytes / 2 : (long) configuredMib << 20;
  }

  /** Listings, chunk records and the cache of ObjectStore add a sixth to its budget. */
  static GatewayLimits computeLimits(int configuredMib, long heapBytes) {
    return GatewayLimits.DEFAULT.fitToHeap(
        heapBytes - computeMemoryBytes(configuredMib, heapBytes) * 7 / 6);
  }

  @Override
  public void close() {
    resources.close();
  }
}
