package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.link.Flow;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The production link schedulers, in virtual time. */
class LinkSchedulingTest {
  private static final int PIECE_BYTES = 768 << 10;
  private static final Priority REPAIR = Priority.ofRepair(25, 20);
  private static final Priority URGENT_REPAIR = Priority.ofRepair(19, 20);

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
  void repairThatBecomesUrgentGetsMostOfASlowLinkThatClientsSaturate() {
    SimulatedLink host = createHosts(1, 0.6).getFirst();
    SimulatedLink gateway = createClient(0);
    for (int index = 0; index < 5; index++) {
      startTransfer(host, gateway, Priority.CLIENT, PIECE_BYTES);
    }
    time.advanceTime(Duration.ofSeconds(5));
    SimulatedLink.Stream repair = startTransfer(host, createClient(0), REPAIR, PIECE_BYTES);
    time.advanceTime(Duration.ofSeconds(5));

    repair.updateFlow(host, flow -> flow.setPriority(URGENT_REPAIR));
    // The piece takes 10.8 s on the idle link.
    time.advanceTime(Duration.ofSeconds(12));

    assertThat(repair.getReceivedBytes()).isEqualTo(PIECE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 50})
  void routineRepairTakesAlmostNothingFromUrgentRepair(double mbit) {
    SimulatedLink host = createHosts(1, mbit).getFirst();
    List<SimulatedLink.Stream> routine = startRepairs(host, REPAIR);
    time.advanceTime(Duration.ofSeconds(3));
    int earlierBytes = sumReceivedBytes(routine);

    List<SimulatedLink.Stream> urgent = startRepairs(host, URGENT_REPAIR);
    time.advanceTime(Duration.ofSeconds(20));

    assertThat(sumReceivedBytes(routine) - earlierBytes).isLessThan(sumReceivedBytes(urgent) / 16);
  }

  @ParameterizedTest
  @CsvSource({"50, 19, 0.25", "50, 25, 0.021", "2, 19, 0.54", "2, 25, 0.54", "0.5, 25, 0.94"})
  void repairGetsItsWeightOrItsReservationBesideClients(
      double mbit, int health, double expectedShare) {
    SimulatedLink host = createHosts(1, mbit).getFirst();
    SimulatedLink.Stream read = startTransfer(host, createClient(0), Priority.CLIENT, 1 << 30);
    time.advanceTime(Duration.ofSeconds(5));
    int earlierBytes = read.getReceivedBytes();

    List<SimulatedLink.Stream> repairs = startRepairs(host, Priority.ofRepair(health, 20));
    time.advanceTime(Duration.ofSeconds(60));

    double repairBytes = sumReceivedBytes(repairs);
    assertThat(repairBytes / (repairBytes + read.getReceivedBytes() - earlierBytes))
        .isCloseTo(expectedShare, withinPercentage(10));
  }

  @Test
  void clientDoesNotTakeTheQueuesOfSlowHostsForItsOwn() {
    SimulatedLink client = createClient(0);
    createHosts(20, 0.4).forEach(host -> startTransfer(host, client, REPAIR, 4 * PIECE_BYTES));

    time.advanceTime(Duration.ofSeconds(30));

    assertThat(client.link.inbound().computeLoad(REPAIR, 1).bytesPerSecond()).isZero();
  }

  @Test
  void hostsThatLimitAClientsLinkAndThenTrickleDoNotHoldItsWindow() {
    SimulatedLink client = createClient(0);
    LinkScheduler inbound = client.link.inbound();
    List<Flow> delayedFlows = startDelayedFlows(inbound, List.of("a", "b", "c", "d"));
    time.advanceTime(Duration.ofSeconds(15));
    assertThat(inbound.computeLoad(REPAIR, 1).bytesPerSecond()).isBetween(1L, 1_000_000L);
    for (int index = 0; index < 16; index++) {
      deliverBytes(openFlow(inbound, "a", Priority.CLIENT), 0, 1, 50, 0);
    }
    delayedFlows.forEach(Flow::close);

    SimulatedLink host = createHosts(1, 50).getFirst();
    SimulatedLink.Stream read = startTransfer(host, client, Priority.CLIENT, 100_000);
    time.advanceTime(Duration.ofSeconds(10));

    assertThat(read.getReceivedBytes()).isEqualTo(100_000);
  }

  @Test
  void delaysThatOneHostReportsDoNotLimitAClientsLink() {
    LinkScheduler inbound = createClient(0).link.inbound();
    startDelayedFlows(inbound, Collections.nCopies(4, "host"));

    time.advanceTime(Duration.ofSeconds(5));

    assertThat(inbound.computeLoad(REPAIR, 1).bytesPerSecond()).isZero();
  }

  @Test
  void hostAdmitsFewerBytesAfterEachFlowThatStalls() {
    SimulatedLink host = createHosts(1, 50).getFirst();
    startTransfer(createClient(0), host, REPAIR, 4 * PIECE_BYTES);
    time.advanceTime(Duration.ofSeconds(30));
    List<Flow> flows = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      flows.add(openFlow(host.link.inbound(), "worker", REPAIR));
    }

    time.advanceTime(Duration.ofSeconds(10));

    assertThat(flows.getFirst().getGrantedBytes()).isGreaterThan(200_000);
    assertThat(flows.getLast().getGrantedBytes()).isBetween(1, 50_000);
  }

  /** Starts enough reads to stay busy, and so few that their keepalive bytes are negligible. */
  private List<SimulatedLink.Stream> startRepairs(SimulatedLink host, Priority priority) {
    SimulatedLink worker = createClient(0);
    return Stream.generate(() -> startTransfer(host, worker, priority, PIECE_BYTES))
        .limit(host.mbit > 10 ? 200 : 20)
        .toList();
  }

  private static int sumReceivedBytes(List<SimulatedLink.Stream> streams) {
    return streams.stream().mapToInt(SimulatedLink.Stream::getReceivedBytes).sum();
  }

  /** Starts a flow for each of peers, whose slices claim a long delay. */
  private List<Flow> startDelayedFlows(LinkScheduler scheduler, List<String> peers) {
    List<Flow> flows = peers.stream().map(peer -> openFlow(scheduler, peer, REPAIR)).toList();
    flows.getFirst().recordDelivery(1, 0, 0);
    flows.forEach(flow -> deliverBytes(flow, 1, 8192, 200, Duration.ofMillis(100).toNanos()));
    return flows;
  }

  private static Flow openFlow(LinkScheduler scheduler, String peer, Priority priority) {
    Flow flow = scheduler.openFlow(peer, priority, PIECE_BYTES, () -> {});
    flow.setLimit(PIECE_BYTES);
    return flow;
  }

  /** Delivers up to byteCount further bytes of flow every intervalMs. */
  private void deliverBytes(Flow flow, int offset, int byteCount, int intervalMs, long delayNanos) {
    time.scheduleAction(
        Duration.ofMillis(intervalMs).toNanos(),
        () -> {
          int nextOffset = Math.min(offset + byteCount, flow.getGrantedBytes());
          flow.recordDelivery(nextOffset, delayNanos, 0);
          deliverBytes(flow, nextOffset, byteCount, intervalMs, delayNanos);
        });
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
