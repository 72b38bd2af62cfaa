package io.wimbrel.gateway.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Limits the HTTP connections without a request, which includes those in a TLS handshake or with
 * incomplete headers. It closes the one that has been idle longest, so idle peers cannot exclude a
 * new client. Register it as a listener of the HTTP connection factory too.
 */
public final class IdleConnections extends Handler.Wrapper implements Connection.Listener {
  private final SequencedSet<Connection> connections = new LinkedHashSet<>();
  private final int maxCount;

  public IdleConnections(Handler handler, int maxCount) {
    super(handler);
    this.maxCount = maxCount;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    Connection connection = request.getConnectionMetaData().getConnection();
    removeConnection(connection);
    Request.addCompletionListener(request, _ -> addConnection(connection));
    return super.handle(request, response, callback);
  }

  @Override
  public void onOpened(Connection connection) {
    addConnection(connection);
  }

  @Override
  public void onClosed(Connection connection) {
    removeConnection(connection);
  }

  private void addConnection(Connection connection) {
    Connection evicted;
    synchronized (connections) {
      if (connection.getEndPoint().isOpen()) {
        connections.add(connection);
      }
      evicted = connections.size() > maxCount ? connections.removeFirst() : null;
    }
    if (evicted != null) {
      evicted.getEndPoint().close();
    }
  }

  private void removeConnection(Connection connection) {
    synchronized (connections) {
      connections.remove(connection);
    }
  }
}
