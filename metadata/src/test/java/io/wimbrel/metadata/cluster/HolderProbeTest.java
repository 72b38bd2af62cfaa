package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HolderProbeTest {
  @Test
  void pausedProcessHasNotStopped() throws IOException {
    try (var unserved = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(HolderProbe.isConnectionRefused("127.0.0.1:" + unserved.getLocalPort())).isFalse();
    }
  }

  @Test
  void standbyTakesAnUnexpiredLeaseWhoseHolderRefusesConnections(@TempDir Path directory)
      throws IOException {
    try (var unlistening = new Socket();
        var nodes = new LocalNodes(directory, 1, Map.of())) {
      unlistening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String address = "127.0.0.1:" + unlistening.getLocalPort();
      nodes.startNode(0);
      assertThat(requestLease(nodes, 1, address)).isTrue();

      var pollCount = new AtomicInteger();
      await()
          .pollInterval(Duration.ofMillis(100))
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            // Renewals that are overdue, but frequent enough for the lease never to expire.
            if (pollCount.incrementAndGet() % 15 == 0) {
              requestLease(nodes, 1, address);
            }
            return requestLease(nodes, 3, address);
          });
    }
  }

  private static boolean requestLease(LocalNodes nodes, long holderId, String address) {
    var candidate = SchedulerLease.newBuilder().setHolderId(holderId).setHolderAddress(address);
    return nodes
        .callCluster(
            ClusterServiceGrpc.getAcquireLeaseMethod(),
            LeaseRequest.newBuilder().setCandidate(candidate).build())
        .getGranted();
  }
}
