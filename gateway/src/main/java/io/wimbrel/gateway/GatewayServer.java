package io.wimbrel.gateway;

import io.wimbrel.gateway.api.S3Handler;
import io.wimbrel.gateway.http.OpaqueTargetConnectionFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP listener. Closing it refuses new requests and lets those in progress finish. */
final class GatewayServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(75);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int INPUT_BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_QUEUE_SIZE = 1024;

  private final Server server;
  private final ServerConnector connector;

  /** Starts listening; with TLS unless sslContext is null. */
  GatewayServer(InetSocketAddress address, @Nullable SSLContext sslContext, S3Handler handler) {
    var threads = new QueuedThreadPool();
    threads.setName("gateway");
    threads.setReservedThreads(0);
    threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server = new Server(threads);

    var configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setMaxResponseHeaderSize(3 * MAX_HEADER_BYTES);
    configuration.setInputBufferSize(INPUT_BUFFER_BYTES);
    // Otherwise Jetty substitutes cached values that differ in case, which breaks signatures.
    configuration.setHeaderCacheCaseSensitive(true);
    SslContextFactory.Server tls = null;
    if (sslContext != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(sslContext);
      configuration.addCustomizer(new SecureRequestCustomizer(false));
    }
    connector = new ServerConnector(server, tls, new OpaqueTargetConnectionFactory(configuration));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    server.addConnector(connector);
    server.setHandler(new GracefulHandler(handler));
    server.setStopTimeout(SHUTDOWN_TIMEOUT.toMillis());
    try {
      server.start();
    } catch (Exception e) {
      close();
      throw new IllegalStateException("cannot serve S3 on " + address + ": " + e.getMessage(), e);
    }
  }

  int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    try {
      server.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (Exception e) {
      LOGGER.warn(
          "S3 listener did not stop gracefully within {} s", SHUTDOWN_TIMEOUT.toSeconds(), e);
    }
  }
}
