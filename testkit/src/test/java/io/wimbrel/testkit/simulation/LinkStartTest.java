package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How new and idle links meet a burst of small reads, in virtual time. */
class LinkStartTest {
  private static final int SUB_BLOCK_BYTES = 87_000;
  private static final int AUDIT_BYTES = 64 << 10;
  private static final Priority URGENT_REPAIR = Priority.ofRepair(19, 20);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private final VirtualTime time = new VirtualTime(1);
  private final List<SimulatedLink> workers =
      Stream.generate(() -> new SimulatedLink(time, Link.createClientLink(time), 0, 0))
          .limit(20)
          .toList();

  @ParameterizedTest
  @CsvSource({"5, 20", "2, 80", "50, 20", "20, 80", "8, 160", "500, 20", "200, 80", "80, 160"})
  void newHostFillsItsLinkAndLearnsItsRateWithAShortQueue(double mbit, int roundTripMs) {
    SimulatedLink host = createHost(mbit, roundTripMs);
    requestSeconds(host, 4);
    long maxQueueNanos = 0;
    for (int elapsedMs = 0; elapsedMs < Math.max(200, 5 * roundTripMs); elapsedMs++) {
      time.advanceTime(Duration.ofMillis(1));
      maxQueueNanos = Math.max(maxQueueNanos, host.getOutboundQueueNanos());
    }

    assertReportsItsRate(host);
    assertThat(Duration.ofNanos(maxQueueNanos)).isLessThan(Duration.ofMillis(mbit < 5 ? 300 : 150));
    for (int sample = 0; sample < 20; sample++) {
      assertThat(measureUse(host, SAMPLE_INTERVAL)).isGreaterThan(0.97);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.8, 160", "8, 160", "20, 80"})
  void hostKeepsTheRateThatOneAuditMeasured(double mbit, int roundTripMs) {
    SimulatedLink host = createHost(mbit, roundTripMs);
    startRead(host, workers.getFirst(), Priority.MAINTENANCE, AUDIT_BYTES, () -> {});

    time.advanceTime(Duration.ofMinutes(5));

    assertReportsItsRate(host);
  }

  @Test
  void hostReportsACollapsedRateWithinAFewSlices() {
    SimulatedLink host = createHost(500, 20);
    requestSeconds(host, 1);
    time.advanceTime(Duration.ofSeconds(10));
    host.mbit = 20;

    requestSeconds(host, 2);
    time.advanceTime(Duration.ofMillis(200));

    assertReportsItsRate(host);
  }

  @ParameterizedTest
  @CsvSource({"50, 20", "20, 80", "8, 160"})
  void reportPredictsWhenAReadEnds(double mbit, int roundTripMs) {
    SimulatedLink host = createHost(mbit, roundTripMs);
    requestSeconds(host, 2);
    time.advanceTime(Duration.ofSeconds(1));
    LinkLoad load = host.link.outbound().computeLoad(URGENT_REPAIR, SUB_BLOCK_BYTES);
    long startNanos = time.getTimeNanos();
    var endNanos = new AtomicLong();

    startRead(
        host,
        workers.getFirst(),
        URGENT_REPAIR,
        SUB_BLOCK_BYTES,
        () -> endNanos.set(time.getTimeNanos()));
    time.advanceTime(Duration.ofSeconds(5));

    double predictedSeconds =
        roundTripMs / 2e3
            + (double) (load.backlogBytes() + SUB_BLOCK_BYTES) / load.bytesPerSecond();
    assertThat(predictedSeconds)
        .isCloseTo((endNanos.get() - startNanos) / 1e9, withinPercentage(5));
  }

  @Test
  void delayOfTheLastSlowHostsDoesNotLimitAWorkersNextBurst() {
    SimulatedLink worker = workers.getFirst();
    List<SimulatedLink> hosts = Stream.generate(() -> createHost(50, 20)).limit(20).toList();
    hosts.forEach(host -> startRead(host, worker, URGENT_REPAIR, 8 << 20, () -> {}));
    time.advanceTime(Duration.ofSeconds(1));
    for (int peer = 0; peer < 4; peer++) {
      var flow = worker.link.inbound().openFlow(peer, URGENT_REPAIR, 1 << 20, () -> {});
      flow.setLimit(1 << 20);
      for (int slice = 1; slice <= 64; slice++) {
        int offset = slice << 14;
        time.scheduleAction(
            Duration.ofMillis(30L * slice + peer).toNanos(),
            () -> flow.recordDelivery(offset, Duration.ofMillis(55).toNanos(), 0));
      }
    }
    time.advanceTime(Duration.ofSeconds(2));

    hosts.forEach(host -> startRead(host, worker, URGENT_REPAIR, 8 << 20, () -> {}));
    time.advanceTime(SAMPLE_INTERVAL.multipliedBy(3));

    assertThat(measureUse(hosts.getLast(), Duration.ofMillis(500))).isGreaterThan(0.9);
  }

  private SimulatedLink createHost(double mbit, int roundTripMs) {
    return new SimulatedLink(time, Link.createHostLink(time), mbit, roundTripMs);
  }

  /** Requests the sub-blocks that host's link carries in this many seconds. */
  private void requestSeconds(SimulatedLink host, int seconds) {
    for (int bytes = 0; bytes < seconds * host.mbit * 125_000; bytes += SUB_BLOCK_BYTES) {
      startRead(host, time.drawElement(workers), URGENT_REPAIR, SUB_BLOCK_BYTES, () -> {});
    }
  }

  private static void startRead(
      SimulatedLink host, SimulatedLink client, Priority priority, int bytes, Runnable listener) {
    var stream = new SimulatedLink.Stream(host, client, priority, bytes, listener);
    client.sendFrame(host, () -> stream.openEnd(host));
    stream.openEnd(client);
  }

  /** Advances the time by duration, and returns the fraction in which host was sending. */
  private double measureUse(SimulatedLink host, Duration duration) {
    long startNanos = host.getSendingNanos();
    time.advanceTime(duration);
    return (double) (host.getSendingNanos() - startNanos) / duration.toNanos();
  }

  private static void assertReportsItsRate(SimulatedLink host) {
    assertThat((double) host.link.outbound().computeLoad(URGENT_REPAIR, 1).bytesPerSecond())
        .isCloseTo(host.mbit * 125_000, withinPercentage(10));
  }
}
