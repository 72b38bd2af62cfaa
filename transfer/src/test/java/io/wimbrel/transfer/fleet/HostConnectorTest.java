package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.InMemoryHosts;
import io.wimbrel.transfer.TransferFixture;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostConnectorTest {
  @Test
  void waitsForUnansweredProbesAndThenProbesEachHostOnce() {
    var table = TransferFixture.createHostTracker();
    table.updateHosts(
        IntStream.rangeClosed(1, 250)
            .mapToObj(hostId ->
                HostRecord.newBuilder()
                    .setStatus(HostStatus.newBuilder().setHostId(hostId).setOnline(true))
                    .build())
            .toList());
    var hosts = new InMemoryHosts();
    hosts.probeGate = new CompletableFuture<>();
    var connector = new HostConnector(hosts, table);

    IntStream.range(0, 5).forEach(_ -> connector.probeIdleHosts());
    assertThat(hosts.probeCount).hasValue(100);

    hosts.probeGate.complete(true);
    IntStream.range(0, 5).forEach(_ -> connector.probeIdleHosts());
    assertThat(hosts.probeCount).hasValue(250);
  }
}
