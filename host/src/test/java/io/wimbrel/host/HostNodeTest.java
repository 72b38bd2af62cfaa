package io.wimbrel.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNodeTest {
  @TempDir private Path directory;

  @Test
  void keepsItsIdentityAndUpdatesTheHostList() throws IOException {
    HostRecord first = runNode(directory, "first");
    HostRecord second = runNode(directory, "second");
    assertThat(second.getIdentity()).isEqualTo(first.getIdentity());
    assertThat(second.getSecretKey()).isEqualTo(first.getSecretKey());
    assertThat(second.getProvider()).isEqualTo("second");
    assertThat(runNode(directory.resolve("empty"), "first").getIdentity())
        .isNotEqualTo(first.getIdentity());
  }

  private static HostRecord runNode(Path dataDirectory, String provider) throws IOException {
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    try (HostNode node =
        HostNode.start(
            new HostOptions(dataDirectory, new Endpoint("127.0.0.1", port), 1, provider, 1000))) {
      return HostListFile.readHosts(node.getHostListFile()).getFirst();
    }
  }
}
