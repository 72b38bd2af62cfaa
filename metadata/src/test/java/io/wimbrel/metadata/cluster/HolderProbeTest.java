package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class HolderProbeTest {
  @Test
  void pausedProcessHasNotStopped() throws IOException {
    try (var unserved = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(HolderProbe.isConnectionRefused("127.0.0.1:" + unserved.getLocalPort())).isFalse();
    }
  }

  @Test
  void processWithoutListenerHasStopped() throws IOException {
    try (var reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      assertThat(HolderProbe.isConnectionRefused("127.0.0.1:" + reserved.getLocalPort())).isTrue();
    }
  }
}
