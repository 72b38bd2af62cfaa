package io.wimbrel.admin.http;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.grpc.Status;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.Export;
import io.wimbrel.admin.query.StatusQuery;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.BearerToken;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Authenticates and routes admin requests. Only readiness and static assets need no token. */
public final class AdminHandler implements HttpHandler {
  /**
   * The decoder silently drops parameters beyond this count; the server limits the request size.
   */
  private static final int MAX_PARAMETERS = Integer.MAX_VALUE;

  private static final String TEXT = "text/plain";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4";

  /** The class path directory of uPlot, which the report pages also embed. */
  public static final String CHART_LIBRARY = "META-INF/resources/webjars/uplot/1.6.30/dist/";

  private static final Map<String, String> ASSETS =
      Map.of(
          "/", "dashboard/index.html",
          "/uplot.js", CHART_LIBRARY + "uPlot.iife.min.js",
          "/uplot.css", CHART_LIBRARY + "uPlot.min.css");

  /** An export, if present, replaces body. */
  private record Response(int status, String contentType, String body, @Nullable Export export) {
    Response(int status, String contentType, String body) {
      this(status, contentType, body, null);
    }
  }

  private final NodeContext context;
  private final ClusterAccess access;

  public AdminHandler(NodeContext context) {
    this.context = context;
    access = new ClusterAccess(context);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Response response = createResponse(exchange);
    var headers = exchange.getResponseHeaders();
    headers.set("Content-Type", response.contentType() + "; charset=utf-8");
    headers.set(
        "Content-Security-Policy",
        "default-src 'self'; img-src 'self' data:; form-action 'none'; frame-ancestors 'none'");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("Cache-Control", "no-store");
    Export export = response.export();
    if (export == null) {
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    } else {
      exchange.sendResponseHeaders(response.status(), 0);
      var writer =
          new BufferedWriter(
              new OutputStreamWriter(exchange.getResponseBody(), StandardCharsets.UTF_8));
      export.writer().writeRows(writer);
      writer.flush();
    }
    // After an exception the server drops the connection; closing would mark the body as complete.
    exchange.close();
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    String asset = findAsset(path);
    String method = exchange.getRequestMethod();
    boolean provisioning = ProvisioningRequest.isProvisioning(method, path);
    String token = getToken(exchange);
    if (!method.equals("GET") && !provisioning) {
      return createError(405, "the method must be GET");
    } else if (asset != null) {
      String contentType =
          asset.endsWith(".js")
              ? "text/javascript"
              : "text/" + asset.substring(asset.lastIndexOf('.') + 1);
      return new Response(
          200,
          contentType,
          Resources.toString(Resources.getResource(asset), StandardCharsets.UTF_8));
    } else if (path.equals("/-/ready")) {
      return checkReadiness();
    }
    Path credentialsDirectory = Path.of(context.config().credentialsDirectory());
    boolean adminToken = BearerToken.ADMIN.isValid(credentialsDirectory, token);
    if (!(adminToken && method.equals("GET"))
        && !BearerToken.PROVISIONING.isValid(credentialsDirectory, token)) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      BearerToken requiredToken =
          method.equals("GET") ? BearerToken.ADMIN : BearerToken.PROVISIONING;
      return createError(
          adminToken ? 403 : 401,
          "send the content of " + requiredToken.getFileName() + " as a bearer token");
    }
    try {
      if (provisioning) {
        return createResult(
            new ProvisioningRequest(access, method, path, exchange.getRequestBody()).runRequest());
      }
      return switch (path) {
        case "/metrics" -> new Response(200, PROMETHEUS_TEXT, context.metrics().scrape());
        case "/metrics/cluster" ->
            new Response(
                200,
                PROMETHEUS_TEXT,
                ClusterMetrics.formatMetrics(StatusQuery.fetchStatus(access)));
        default ->
            createResult(
                new ApiRequest(
                        access,
                        new QueryStringDecoder(
                                exchange.getRequestURI(), StandardCharsets.UTF_8, MAX_PARAMETERS)
                            .parameters())
                    .runQuery(path));
      };
    } catch (RuntimeException e) {
      Status status = Rpcs.getStatus(e);
      int httpStatus =
          switch (status.getCode()) {
            case INVALID_ARGUMENT -> 400;
            case NOT_FOUND -> 404;
            case ALREADY_EXISTS, ABORTED, OUT_OF_RANGE -> 409;
            case FAILED_PRECONDITION -> provisioning ? 409 : 500;
            case UNAVAILABLE -> 503;
            default -> 500;
          };
      return createError(httpStatus, String.valueOf(status.getDescription()));
    }
  }

  private static @Nullable String findAsset(String path) {
    String resource = "dashboard" + path;
    return path.matches("/[a-z]+\\.(js|css)")
            && AdminHandler.class.getResource("/" + resource) != null
        ? resource
        : ASSETS.get(path);
  }

  private Response checkReadiness() {
    var request =
        PollClusterRequest.newBuilder()
            .setReturnImmediately(true)
            .setOmitHosts(true)
            .setOmitSubscribers(true);
    return Rpcs.await(
        context
            .metadata()
            .callCluster(
                ClusterServiceGrpc.getPollClusterMethod(), request.build(), Duration.ofSeconds(4))
            .handle((_, error) ->
                error == null
                    ? new Response(200, TEXT, "ready\n")
                    : new Response(503, TEXT, "the cluster group has no reachable leader\n")));
  }

  private static String getToken(HttpExchange exchange) {
    String header =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    String scheme = "Bearer ";
    return header.startsWith(scheme) ? header.substring(scheme.length()) : "";
  }

  private static Response createResult(Object result) {
    return result instanceof Export export
        ? new Response(200, export.contentType(), "", export)
        : createJson(200, result);
  }

  private static Response createError(int status, String message) {
    return createJson(status, Map.of("error", message));
  }

  private static Response createJson(int status, Object value) {
    return new Response(status, "application/json", Json.MAPPER.writeValueAsString(value));
  }
}
