package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.Priority;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The production link schedulers, in virtual time. */
class LinkSchedulingTest {
  private static final int PIECE_BYTES = 768 << 10;
  private static final Priority REPAIR = Priority.ofRepair(25, 20);

  private final VirtualTime time = new VirtualTime(1);

  @Test
  void clientReadOvertakesTheFirstRepairsOnASlowLink() {
    SimulatedLink host = createHosts(1, 0.32).getFirst();
    SimulatedLink client = createClient(0);
    for (int index = 0; index < 20; index++) {
      startTransfer(host, client, REPAIR, PIECE_BYTES);
    }
    time.advanceTime(Duration.ofSeconds(5));

    SimulatedLink.Stream read = startTransfer(host, client, Priority.CLIENT, 20_000);
    time.advanceTime(Duration.ofSeconds(3));

    assertThat(read.getReceivedBytes()).isEqualTo(20_000);
  }

  @Test
  void clientDoesNotTakeTheQueuesOfSlowHostsForItsOwn() {
    SimulatedLink client = createClient(0);
    createHosts(20, 0.4).forEach(host -> startTransfer(host, client, REPAIR, 4 * PIECE_BYTES));

    time.advanceTime(Duration.ofSeconds(30));

    assertThat(client.link.inbound().computeLoad(REPAIR, 1).bytesPerSecond()).isZero();
  }

  private List<SimulatedLink> createHosts(int hostCount, double mbit) {
    return Stream.generate(() -> new SimulatedLink(time, Link.createHostLink(time), mbit, 20))
        .limit(hostCount)
        .toList();
  }

  private SimulatedLink createClient(double mbit) {
    return new SimulatedLink(time, Link.createClientLink(time), mbit, 0);
  }

  private static SimulatedLink.Stream startTransfer(
      SimulatedLink sender, SimulatedLink receiver, Priority priority, int byteCount) {
    var stream = new SimulatedLink.Stream(sender, receiver, priority, byteCount, () -> {});
    stream.openEnd(sender);
    stream.openEnd(receiver);
    return stream;
  }
}
