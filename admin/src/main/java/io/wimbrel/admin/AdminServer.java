package io.wimbrel.admin;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.wimbrel.admin.http.AdminHandler;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executors;

/** Listens for the admin API and the dashboard: HTTP on loopback, HTTPS on any other address. */
public final class AdminServer implements Node {
  private static final int ACCEPT_QUEUE_SIZE = 64;

  static {
    // The JDK's server reads its limits from system properties, and has none by default.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    // The export of 40 million unavailable files takes minutes, and longer over a slow link.
    System.setProperty("sun.net.httpserver.maxRspTime", "3600");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("jdk.httpserver.maxConnections", "256");
  }

  private final HttpServer server;

  private AdminServer(HttpServer server) {
    this.server = server;
  }

  public static AdminServer start(NodeContext context, Endpoint endpoint) {
    try {
      HttpServer server = createServer(context, endpoint);
      server.createContext("/", new AdminHandler(context));
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
      return new AdminServer(server);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot serve the admin API on " + endpoint + ": " + e.getMessage(), e);
    }
  }

  private static HttpServer createServer(NodeContext context, Endpoint endpoint)
      throws IOException {
    if (endpoint.isLoopback()) {
      return HttpServer.create(endpoint.toBindAddress(), ACCEPT_QUEUE_SIZE);
    }
    HttpsServer server = HttpsServer.create(endpoint.toBindAddress(), ACCEPT_QUEUE_SIZE);
    server.setHttpsConfigurator(new HttpsConfigurator(context.credentials().createSslContext()));
    return server;
  }

  @Override
  public void close() {
    server.stop(1);
  }
}
