package io.wimbrel.protocol.context;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.LayoutCheck;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.security.Credentials;
import java.nio.file.Path;

/** The identity, configuration and shared clients of one trusted process. */
public record NodeContext(
    Role role,
    String name,
    ClusterConfig config,
    Endpoint listenAddress,
    Path dataDirectory,
    Credentials credentials,
    RpcTransport transport,
    MetadataClient metadata,
    EventSink events,
    PrometheusMeterRegistry metrics,
    NetworkInterceptors interceptors)
    implements AutoCloseable {

  /** The listenAddress of a process that listens on no port. */
  public static final Endpoint UNUSED_ADDRESS = new Endpoint("127.0.0.1", 1);

  public static NodeContext open(
      Role role,
      String name,
      ClusterConfig config,
      Endpoint listenAddress,
      Path dataDirectory,
      EventSink events,
      NetworkInterceptors interceptors) {
    Credentials credentials =
        Credentials.loadCredentials(Path.of(config.credentialsDirectory()), role, name);
    if (role == Role.METADATA) {
      credentials.getRevocations().loadFile(dataDirectory);
    }
    var transport =
        new RpcTransport(
            role, credentials, new LayoutCheck(LayoutCheck.describeLayout(config), interceptors));
    return new NodeContext(
        role,
        name,
        config,
        listenAddress,
        dataDirectory,
        credentials,
        transport,
        new MetadataClient(
            transport, config.metadataNodes(), config.metadataSites(), config.shardCount()),
        events,
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
        interceptors);
  }

  /** Opens a context for a process that uses neither listenAddress nor dataDirectory. */
  public static NodeContext openClient(ClusterConfig config) {
    return open(
        Role.ADMIN,
        "client",
        config,
        UNUSED_ADDRESS,
        Path.of(""),
        EventSink.DISABLED,
        NetworkInterceptors.NONE);
  }

  @Override
  public void close() {
    transport.close();
    metrics.close();
  }
}
