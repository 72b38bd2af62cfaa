package io.wimbrel.metadata.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.HostClient.ProbeResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Drives the tracker in virtual time against hosts with configurable latency. */
class ProbeTrackerTest {
  private static final int HOST_COUNT = 1000;
  private static final int SILENT = Integer.MAX_VALUE;
  private static final long NANOS_PER_MS = 1_000_000;

  private record Delivery(long timeMs, Runnable action) {}

  private final ProbeTracker tracker = new ProbeTracker(0);
  private final List<HostRecord> hosts = new ArrayList<>();
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::timeMs));
  private final Set<Integer> markedOffline = new TreeSet<>();
  private IntUnaryOperator latencyMs = _ -> 20;
  private IntUnaryOperator confirmerLatencyMs = hostId -> latencyMs.applyAsInt(hostId);
  private long bootId = 1;
  private long nowMs;

  @BeforeEach
  void registerHosts() {
    for (int hostId = 1; hostId <= HOST_COUNT; hostId++) {
      hosts.add(
          HostRecord.newBuilder().setStatus(HostStatus.newBuilder().setHostId(hostId)).build());
    }
    advanceTime(5000);
    assertThat(hosts).allMatch(host -> host.getStatus().getOnline());
  }

  @Test
  void marksSlowestSilentHostOfflineWithinEightSeconds() {
    latencyMs = hostId -> hostId == 7 ? 1500 : 20;
    advanceTime(10_000);
    latencyMs = hostId -> hostId == 7 ? SILENT : 20;
    advanceTime(8000);
    assertThat(markedOffline).containsExactly(7);
  }

  @Test
  void detectsCorrelatedOutageWithoutWaitingForProbeInterval() {
    latencyMs = hostId -> hostId % 12 == 0 ? SILENT : 20;
    advanceTime(3200);
    assertThat(markedOffline).hasSize(HOST_COUNT / 12).allMatch(hostId -> hostId % 12 == 0);
  }

  @Test
  void shortDelayBeforeAnOutageDoesNotPostponeItsDetection() {
    // Only hosts that stay online are delayed, because a delay raises a host's suspicion time.
    latencyMs = hostId -> hostId % 12 == 0 ? 20 : 400;
    advanceTime(100);
    latencyMs = _ -> 20;
    advanceTime(500);
    latencyMs = hostId -> hostId % 12 == 0 ? SILENT : 20;
    advanceTime(3800);

    assertThat(markedOffline).hasSize(HOST_COUNT / 12);
  }

  @Test
  void keepsSlowHostsOnline() {
    var random = new Random(1);
    latencyMs = hostId -> hostId % 3 == 0 ? random.nextInt(2400) : 20;
    advanceTime(120_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void keepsHostsOnlineThatDropRequestsForOneSecond() {
    latencyMs = hostId -> hostId % 10 == 0 && (nowMs + 37L * hostId) % 14_300 < 1000 ? SILENT : 20;
    advanceTime(120_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void detectsOnlyTheSilentHostWhileManyAnswerLate() {
    var random = new Random(1);
    IntUnaryOperator overloaded = hostId -> hostId % 3 == 0 ? random.nextInt(4500) : 20;
    latencyMs = overloaded;
    advanceTime(60_000);
    latencyMs = hostId -> hostId == 7 ? SILENT : overloaded.applyAsInt(hostId);
    advanceTime(8000);
    assertThat(markedOffline).containsExactly(7);
  }

  @Test
  void reportsLatencyWithoutSingleSlowProbes() {
    int[] probeCounts = new int[HOST_COUNT + 1];
    latencyMs = hostId -> hostId == 1 || probeCounts[hostId]++ % 3 == 0 ? 400 : 20;
    advanceTime(60_000);
    assertThat(hosts)
        .filteredOn(host -> host.getProbeLatencyMs() > 20)
        .containsExactly(hosts.getFirst());
  }

  @Test
  void keepsHostOnlineThatSecondObserverReaches() {
    latencyMs = hostId -> hostId <= 100 ? SILENT : 20;
    confirmerLatencyMs = _ -> 20;
    advanceTime(30_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void confirmsAgainAfterAnotherObserverMarksHostOnline() {
    latencyMs = hostId -> hostId == 1 ? SILENT : 20;
    advanceTime(6000);
    assertThat(markedOffline).containsExactly(1);
    markedOffline.clear();
    latencyMs = _ -> 20;
    applyChange(HostChange.newBuilder().setHostId(1).setOnline(true).setBootId(bootId).build());
    advanceTime(10_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void reportsNothingWhileIsolated() {
    latencyMs = _ -> SILENT;
    advanceTime(30_000);
    assertThat(tracker.isIsolated()).isTrue();
    latencyMs = _ -> 20;
    advanceTime(30_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void discardsConfirmationThatSpansPause() {
    latencyMs = hostId -> hostId <= 100 ? SILENT : 20;
    advanceTime(2000);
    nowMs += 60_000;
    latencyMs = _ -> 20;
    advanceTime(10_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void marksReturnedHostOnlineWithItsNewBootId() {
    latencyMs = hostId -> hostId == 1 ? SILENT : 20;
    advanceTime(10_000);
    assertThat(hosts.getFirst().getStatus().getOnline()).isFalse();
    bootId = 2;
    latencyMs = _ -> 20;
    advanceTime(6000);
    assertThat(hosts.getFirst().getStatus().getOnline()).isTrue();
    assertThat(hosts.getFirst().getStatus().getBootId()).isEqualTo(2);
  }

  private void advanceTime(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 100) {
      while (!deliveries.isEmpty() && deliveries.peek().timeMs() <= nowMs) {
        deliveries.poll().action().run();
      }
      long nowNanos = nowMs * NANOS_PER_MS;
      ProbeTracker.Actions actions = tracker.handleTick(hosts, nowNanos);
      actions.probes().forEach(host -> sendProbe(host.getStatus().getHostId()));
      long timeoutMs = SilenceConfirmer.PROBE_TIMEOUT.toMillis();
      Set<Integer> silentIds =
          actions.suspectHostIds().stream()
              .filter(hostId -> confirmerLatencyMs.applyAsInt(hostId) > timeoutMs)
              .collect(Collectors.toSet());
      deliveries.add(
          new Delivery(
              nowMs + timeoutMs,
              () -> tracker.handleConfirmation(actions.suspectHostIds(), silentIds, nowNanos)));
      actions.changes().forEach(this::applyChange);
    }
  }

  private void sendProbe(int hostId) {
    int delayMs = Math.min(5000, latencyMs.applyAsInt(hostId));
    ProbeResult result = delayMs < 5000 ? new ProbeResult(bootId, 0, false) : null;
    long sentNanos = nowMs * NANOS_PER_MS;
    long endMs = nowMs + delayMs;
    deliveries.add(
        new Delivery(
            endMs,
            () -> tracker.handleProbeResult(hostId, result, sentNanos, endMs * NANOS_PER_MS)));
  }

  private void applyChange(HostChange change) {
    HostRecord.Builder host = hosts.get(change.getHostId() - 1).toBuilder();
    host.getStatusBuilder().setOnline(change.getOnline());
    if (change.getOnline()) {
      host.setProbeLatencyMs(change.getProbeLatencyMs());
      host.getStatusBuilder().setBootId(change.getBootId());
    } else {
      markedOffline.add(change.getHostId());
    }
    hosts.set(change.getHostId() - 1, host.build());
  }
}
