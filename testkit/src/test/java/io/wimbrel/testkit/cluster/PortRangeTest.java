package io.wimbrel.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @AutoClose private final PortRange range = PortRange.reserveFreePorts(40);
  @AutoClose private final PortRange otherRange = PortRange.createEmpty();
  private final int basePort = range.getBasePort();

  @Test
  void skipsUnboundPortsOfAnotherRange() {
    assertThat(otherRange.reserveNextPort(basePort)).isGreaterThanOrEqualTo(basePort + 40);
  }

  @Test
  void holdsPortsBeyondItsInitialCount() {
    int port = range.reserveNextPort(basePort + 40);

    assertThat(otherRange.reserveNextPort(port)).isGreaterThan(port);
  }

  @Test
  void skipsItsOwnBoundPort() throws IOException {
    try (var _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      assertThat(range.reserveNextPort(basePort)).isEqualTo(basePort + 1);
    }
  }

  @Test
  void rejectsOverlappingBasePort() {
    assertThatThrownBy(() -> PortRange.reservePorts(basePort + 39, 2))
        .hasMessageContaining("from " + (basePort + 39));
  }
}
