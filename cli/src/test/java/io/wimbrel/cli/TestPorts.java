package io.wimbrel.cli;

import static org.awaitility.Awaitility.await;

import io.wimbrel.testkit.cluster.PortRange;
import java.time.Duration;
import java.util.Objects;

/** Reserves ports that a test cannot choose. */
final class TestPorts {
  private TestPorts() {}

  /**
   * Waits until no concurrent test holds any of portCount ports from basePort, and reserves them.
   */
  static PortRange awaitPorts(int basePort, int portCount) {
    return await()
        .atMost(Duration.ofMinutes(10))
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreException(IllegalArgumentException.class)
        .until(() -> PortRange.reservePorts(basePort, portCount), Objects::nonNull);
  }
}
