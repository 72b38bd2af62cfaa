package io.wimbrel.gateway.http;

import java.util.Objects;
import org.eclipse.jetty.http.HttpGenerator;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * Passes the request target to the handler uninterpreted. Jetty rejects paths such as {@code
 * /bucket/../../key} in every compliance mode, although they name valid S3 keys, so the target is
 * presented to it as the query of the root path.
 */
public final class OpaqueTargetConnectionFactory extends HttpConnectionFactory {
  public OpaqueTargetConnectionFactory(HttpConfiguration configuration) {
    super(configuration);
  }

  /** Returns the path and query exactly as the client sent them. */
  public static String getTarget(Request request) {
    return Objects.requireNonNullElse(request.getHttpURI().getQuery(), "");
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    var connection =
        new HttpConnection(getHttpConfiguration(), connector, endPoint) {
          @Override
          protected HttpGenerator newHttpGenerator() {
            var generator = new ProbingHttpGenerator();
            generator.setMaxHeaderBytes(super.newHttpGenerator().getMaxHeaderBytes());
            return generator;
          }

          @Override
          protected HttpStreamOverHTTP1 newHttpStream(
              String method, String target, HttpVersion version) {
            return super.newHttpStream(method, "/?" + target, version);
          }
        };
    return configure(connection, connector, endPoint);
  }
}
