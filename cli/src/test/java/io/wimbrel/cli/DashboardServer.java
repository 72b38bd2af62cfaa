package io.wimbrel.cli;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.wimbrel.admin.http.AdminHandler;
import io.wimbrel.protocol.context.NodeContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** Serves the dashboard over HTTPS on loopback, and can delay the answers to status requests. */
final class DashboardServer implements AutoCloseable {
  private final HttpsServer server;
  private volatile CompletableFuture<Boolean> statusRelease =
      CompletableFuture.completedFuture(true);

  DashboardServer(NodeContext context) throws IOException {
    server =
        HttpsServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            new AdminHandler(context),
            Filter.beforeHandler(
                "delays status requests",
                exchange -> {
                  if (exchange.getRequestURI().getPath().endsWith("/status")) {
                    statusRelease.join();
                  }
                }));
    server.setHttpsConfigurator(new HttpsConfigurator(context.credentials().createSslContext()));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI getUri() {
    return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
  }

  void pauseStatus() {
    statusRelease = new CompletableFuture<>();
  }

  void resumeStatus() {
    statusRelease.complete(true);
  }

  /** Makes status requests end without a response. */
  void failStatus() {
    statusRelease = CompletableFuture.failedFuture(new IOException("injected failure"));
  }

  @Override
  public void close() {
    resumeStatus();
    server.stop(0);
  }
}
