package io.wimbrel.host;

import io.wimbrel.host.server.PieceServer;
import io.wimbrel.host.server.PieceService;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running host process. */
public final class HostNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(HostNode.class);

  private final HostDirectory directory;
  private final PieceServer server = new PieceServer();

  private HostNode(HostDirectory directory) {
    this.directory = directory;
  }

  /** Recovers the log, starts listening, and writes the host list. */
  public static HostNode start(HostOptions options) {
    if (TcpSettings.restartsIdleConnections(TcpSettings.SYSTEM_DIRECTORY)) {
      LOG.warn(
          "net.ipv4.tcp_slow_start_after_idle should be 0, but is 1:"
              + " each read on an idle connection will take several round trips");
    }
    var node = new HostNode(new HostDirectory(options.dataDirectory(), EventSink.DISABLED));
    try {
      node.directory.saveHosts(
          IntStream.range(0, options.hostCount())
              .mapToObj(index -> node.startHost(options, index))
              .toList());
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  public List<HostRecord> getHosts() {
    return directory.getHosts();
  }

  public Path getHostListFile() {
    return directory.getHostListFile();
  }

  @Override
  public void close() {
    server.close();
    directory.close();
  }

  private HostRecord startHost(HostOptions options, int index) {
    var address = new Endpoint(options.address().host(), options.address().port() + index);
    HostRecord host =
        directory.getOrCreateIdentity(index).toBuilder()
            .setAddress(address.toString())
            .setProvider(options.provider())
            .setCapacityBytes(options.capacityBytes())
            .build();
    PieceStore store = directory.getStore();
    var service =
        new PieceService(
            server, store, store.openHost(HostIdentities.getDiskId(host), host.getCapacityBytes()));
    server.openListener(address.toBindAddress(), index, host, directory.openSecrets(host), service);
    return host;
  }
}
