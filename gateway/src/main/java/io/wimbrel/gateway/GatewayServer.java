package io.wimbrel.gateway;

import io.wimbrel.gateway.admission.IdleConnections;
import io.wimbrel.gateway.api.S3Handler;
import io.wimbrel.gateway.http.OpaqueTargetConnectionFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.RequestLog;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP listener. Closing it fails readiness, then refuses connections, and lets requests
 * finish.
 */
final class GatewayServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(75);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(45);
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int INPUT_BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_QUEUE_SIZE = 1024;

  private final SslContextFactory.Server tls = new SslContextFactory.Server();
  private final Server server;
  private final ServerConnector connector;
  private final ReadinessHandler readiness;
  private final GracefulHandler requests;
  private final Duration drainTime;

  /** Starts listening; with TLS unless sslContext is null. It is ready while leaderCheck holds. */
  GatewayServer(
      InetSocketAddress address,
      @Nullable SSLContext sslContext,
      S3Handler handler,
      RequestLog requestLog,
      int maxIdleConnections,
      BooleanSupplier leaderCheck,
      Duration drainTime) {
    this.drainTime = drainTime;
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
    // Every Authorization header is different, so a connection's cache would only be refilled.
    configuration.setHeaderCacheSize(0);
    if (sslContext != null) {
      tls.setSslContext(sslContext);
      configuration.addCustomizer(new SecureRequestCustomizer(false));
    }
    var http = new OpaqueTargetConnectionFactory(configuration);
    connector = new ServerConnector(server, sslContext == null ? null : tls, http);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    // Jetty's default of 1 s would fail transfers whose clients pause during a shutdown.
    connector.setShutdownIdleTimeout(IDLE_TIMEOUT.toMillis());
    server.addConnector(connector);
    readiness = new ReadinessHandler(handler, leaderCheck);
    requests = new GracefulHandler(readiness);
    server.setRequestLog(requestLog);
    var idleConnections = new IdleConnections(requests, maxIdleConnections);
    http.addEventListener(idleConnections);
    server.setHandler(idleConnections);
    try {
      server.start();
    } catch (Exception e) {
      stopServer();
      throw new IllegalStateException("cannot serve S3 on " + address + ": " + e.getMessage(), e);
    }
  }

  /** Applies to new connections only. */
  void replaceSslContext(SSLContext sslContext) {
    try {
      tls.reload(factory -> factory.setSslContext(sslContext));
    } catch (Exception e) {
      throw new IllegalStateException("cannot replace the TLS context of the S3 listener", e);
    }
  }

  int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    try {
      if (server.isRunning()) {
        finishRequests();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      LOGGER.warn(
          "{} requests did not finish within {} s of the shutdown",
          requests.getCurrentRequestCount(),
          SHUTDOWN_TIMEOUT.toSeconds());
    } finally {
      stopServer();
    }
  }

  private void finishRequests() throws InterruptedException, ExecutionException, TimeoutException {
    readiness.drainTraffic(drainTime);
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    var _ = connector.shutdown();
    // Until the gateway is idle, an open connection may send one more request.
    while (requests.getCurrentRequestCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
    requests.shutdown().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void stopServer() {
    try {
      server.stop();
    } catch (Exception e) {
      LOGGER.warn("S3 listener did not stop", e);
    }
  }
}
