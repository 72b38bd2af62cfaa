package io.wimbrel.metadata.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.ConfirmationRequest;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the tracker in virtual time against hosts with configurable latency. */
class ProbeTrackerTest {
  private static final int HOST_COUNT = 1000;
  private static final int SILENT = Integer.MAX_VALUE;
  private static final long NANOS_PER_MS = 1_000_000;

  private record Delivery(long timeMs, Runnable action) {}

  private ProbeTracker tracker = new ProbeTracker(0);
  private final List<HostRecord> hosts = new ArrayList<>();
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::timeMs));
  private final Set<Integer> markedOffline = new TreeSet<>();
  private IntUnaryOperator latencyMs = _ -> 20;
  private IntUnaryOperator confirmerLatencyMs = hostId -> latencyMs.applyAsInt(hostId);
  private long bootId = 1;
  private boolean defersRoutineRepair;
  private long nowMs;
  private long probeCount;

  @BeforeEach
  void registerHosts() {
    replaceHosts(HOST_COUNT);
  }

  private void replaceHosts(int hostCount) {
    hosts.clear();
    for (int hostId = 1; hostId <= hostCount; hostId++) {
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
  void reportsDeferredRoutineRepairFromFeatureLevelThree() {
    defersRoutineRepair = true;
    tracker.setFeatureLevel(FeatureLevels.LEVEL_2);
    advanceTime(5000);
    assertThat(hosts).noneMatch(host -> host.getStatus().getDefersRoutineRepair());

    tracker.setFeatureLevel(FeatureLevels.LEVEL_3);
    advanceTime(5000);
    assertThat(hosts).allMatch(host -> host.getStatus().getDefersRoutineRepair());
  }

  @Test
  void detectsCorrelatedOutageWithoutWaitingForProbeInterval() {
    latencyMs = hostId -> hostId % 12 == 0 ? SILENT : 20;
    advanceTime(3200);
    assertThat(markedOffline).hasSize(HOST_COUNT / 12).allMatch(hostId -> hostId % 12 == 0);
  }

  @ParameterizedTest
  @CsvSource({"100, 2", "5000, 400"})
  void detectsOutageOnReferenceLinksWithinTwoSeconds(int hostCount, int failedCount) {
    IntUnaryOperator reference = hostId -> hostId % 10 == 1 ? 160 : hostId % 10 > 6 ? 80 : 20;
    latencyMs = reference;
    replaceHosts(hostCount);
    advanceTime(15_000);
    latencyMs = hostId -> hostId <= failedCount ? SILENT : reference.applyAsInt(hostId);
    advanceTime(2000);

    assertThat(markedOffline).hasSize(failedCount).allMatch(hostId -> hostId <= failedCount);
  }

  @Test
  void detectsOutageBySweepWhileStallsAreFrequent() {
    replaceHosts(5000);
    IntUnaryOperator stalling = _ -> 20 + (int) Math.max(0, 200 - nowMs % 700);
    latencyMs = stalling;
    advanceTime(20_000);
    latencyMs = hostId -> hostId <= 400 ? SILENT : stalling.applyAsInt(hostId);
    advanceTime(2600);

    assertThat(markedOffline).hasSize(400);
  }

  @Test
  void newObserverWaitsForSlowFirstAnswers() {
    tracker = new ProbeTracker(nowMs * NANOS_PER_MS);
    deliveries.clear();
    latencyMs = hostId -> hostId == 1 ? SILENT : hostId <= 100 ? 2500 : 20;
    advanceTime(4000);

    assertThat(markedOffline).containsExactly(1);
  }

  @Test
  void toleratesLongerStallOfHostThatHasStalledBefore() {
    replaceHosts(100);
    for (int stallMs : new int[] {1700, 2100, 2800, 2800}) {
      long endMs = nowMs + stallMs;
      // The queued probes are answered in their order, 1 ms apart.
      latencyMs = hostId -> 20 + (hostId == 1 ? (int) Math.max(0, (endMs - nowMs) * 249 / 250) : 0);
      advanceTime(30_000);
    }
    assertThat(markedOffline).isEmpty();

    advanceTime(600_000);
    latencyMs = hostId -> hostId == 1 ? SILENT : 20;
    advanceTime(2100);

    assertThat(markedOffline).containsExactly(1);
  }

  @Test
  void shortDelayBeforeAnOutageDoesNotPostponeItsDetection() {
    latencyMs = _ -> 400;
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
  void overloadOfOtherHostsDoesNotPostponeDetection() {
    var random = new Random(1);
    IntUnaryOperator overloaded = hostId -> hostId % 3 == 0 ? random.nextInt(4500) : 20;
    latencyMs = overloaded;
    advanceTime(15_000);
    latencyMs = hostId -> hostId % 12 == 1 ? SILENT : overloaded.applyAsInt(hostId);
    advanceTime(4000);
    assertThat(markedOffline)
        .hasSize(Math.ceilDiv(HOST_COUNT, 12))
        .allMatch(hostId -> hostId % 12 == 1);
  }

  @Test
  void keepsHostsOnlineWhileOverloadSpreads() {
    var random = new Random(1);
    long startMs = nowMs;
    latencyMs = hostId -> hostId <= 300 + (nowMs - startMs) / 50 ? random.nextInt(4500) : 20;
    advanceTime(45_000);
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void reportsLatencyWithoutSingleSlowProbes() {
    confirmerLatencyMs = _ -> 20;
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
  void measuresTotalSilenceWithoutPauses() {
    assertThat(tracker.getTotalSilenceMs()).isZero();
    latencyMs = _ -> SILENT;
    advanceTime(10_000);
    assertThat(tracker.getTotalSilenceMs()).isBetween(9900L, 10_100L);
    nowMs += 60_000;
    advanceTime(1000);
    assertThat(tracker.getTotalSilenceMs()).isBetween(900L, 1000L);
    latencyMs = _ -> 20;
    advanceTime(3000);
    assertThat(tracker.getTotalSilenceMs()).isZero();
  }

  @Test
  void reportsNothingWhileIsolated() {
    latencyMs = _ -> SILENT;
    advanceTime(30_000);
    assertThat(tracker.assessHosts().isolated()).isTrue();
    latencyMs = _ -> 20;
    advanceTime(30_000);
    assertThat(markedOffline).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 1500, 1750})
  void discardsConfirmationThatSpansPause(int silenceBeforePauseMs) {
    latencyMs = hostId -> hostId <= 100 ? SILENT : 20;
    advanceTime(silenceBeforePauseMs);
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

  @Test
  void answersThatWereHeldDuringAnOutageDoNotPostponeTheNextDetection() {
    long startMs = nowMs;
    long returnMs = startMs + 25_000;
    // The held answers cross a slow link 50 ms apart.
    latencyMs = hostId -> hostId == 1 ? (int) (returnMs + (nowMs - startMs) / 40 - nowMs) : 20;
    advanceTime(25_000);
    latencyMs = hostId -> hostId == 1 ? SILENT : 20;
    advanceTime(1000);
    assertThat(hosts.getFirst().getStatus().getOnline()).isTrue();

    advanceTime(8000);

    assertThat(hosts.getFirst().getStatus().getOnline()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 20, 5000", "26, 20, 3000", "99, 20, 3000", "3, 2000, 12000"})
  void commitsOutageOfAnySize(int survivorCount, int survivorLatencyMs, int timeoutMs) {
    latencyMs = hostId -> hostId <= survivorCount ? survivorLatencyMs : 20;
    advanceTime(20_000);
    markedOffline.clear();
    latencyMs = hostId -> hostId <= survivorCount ? survivorLatencyMs : SILENT;
    advanceTime(timeoutMs);
    assertThat(markedOffline)
        .hasSize(HOST_COUNT - survivorCount)
        .allMatch(hostId -> hostId > survivorCount);
    assertThat(tracker.assessHosts().unresolvedHostCount()).isZero();
  }

  @Test
  void reportsUnresolvedHostsWhileNoSecondObserverCanConfirm() {
    latencyMs = hostId -> hostId <= 100 ? SILENT : 20;
    confirmerLatencyMs = _ -> SILENT;
    advanceTime(3000);
    for (int step = 0; step < 100; step++) {
      advanceTime(100);
      assertThat(tracker.assessHosts().unresolvedHostCount()).isEqualTo(100);
    }
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void marksNothingWhenConnectionsResumeGraduallyAfterIsolation() {
    latencyMs = _ -> SILENT;
    advanceTime(10_000);
    long endMs = nowMs;
    latencyMs = hostId -> (int) Math.max(20, endMs + 5L * hostId - nowMs);
    advanceTime(3000);
    assertThat(tracker.assessHosts().unresolvedHostCount()).isPositive();
    advanceTime(10_000);
    assertThat(tracker.assessHosts().unresolvedHostCount()).isZero();
    assertThat(markedOffline).isEmpty();
  }

  @Test
  void limitsHostEventsFromChangingBootIds() {
    int eventCount = 0;
    for (int tick = 0; tick < 200; tick++) {
      List<HostStatus> previous = hosts.stream().map(HostRecord::getStatus).toList();
      bootId++;
      advanceTime(ProbeTracker.TICK_INTERVAL.toMillis());
      eventCount += previous.equals(hosts.stream().map(HostRecord::getStatus).toList()) ? 0 : 1;
    }
    assertThat(eventCount).isBetween(1, 21);
  }

  @Test
  void delegatesWhenMostHostsAnswerOnlyOtherObservers() {
    latencyMs = hostId -> hostId <= 30 ? 20 : SILENT;
    confirmerLatencyMs = _ -> 20;
    advanceTime(10_000);
    assertThat(tracker.assessHosts().delegationRequired()).isTrue();
    assertThat(markedOffline).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 7000", "1000, 7000", "1000, 25000"})
  void keepsHostOnlineThatAnswersEveryProbeLate(int hostCount, int slowLatencyMs) {
    replaceHosts(hostCount);
    latencyMs = hostId -> hostId == 1 ? slowLatencyMs : 20;
    advanceTime(slowLatencyMs + 3000L);
    assertThat(hosts.getFirst().getStatus().getOnline()).isTrue();
    markedOffline.clear();
    advanceTime(120_000);
    assertThat(markedOffline).isEmpty();
    assertThat(hosts.getFirst().getProbeLatencyMs()).isEqualTo(slowLatencyMs);
  }

  @ParameterizedTest
  @CsvSource({"100, 3, 60, 450, 3500", "100, 8, 60, 450, 3500", "5000, 400, 2, 3000, 4500"})
  void detectsOnlyFailedHostsOnSaturatedLossyLinks(
      int hostCount, int failedCount, int outageCount, int maxProbesPerS, int maxDetectionMs) {
    replaceHosts(hostCount);
    var random = new Random(failedCount);
    IntUnaryOperator wideArea = hostId -> drawWideAreaLatencyMs(hostId, random);
    for (int outage = 0; outage < outageCount; outage++) {
      latencyMs = wideArea;
      advanceTime(15_000 + random.nextInt(2000));
      probeCount = 0;
      advanceTime(10_000);
      assertThat(probeCount / 10).isLessThan(maxProbesPerS);
      Set<Integer> failedIds =
          random
              .ints(1, hostCount + 1)
              .distinct()
              .limit(failedCount)
              .boxed()
              .collect(Collectors.toSet());
      latencyMs = hostId -> failedIds.contains(hostId) ? SILENT : wideArea.applyAsInt(hostId);
      advanceTime(maxDetectionMs);
      assertThat(markedOffline).isEqualTo(failedIds);
      markedOffline.clear();
    }
  }

  /**
   * A round trip of 20 to 200 ms, up to 400 ms of queueing, and 0.5% loss in each direction, which
   * costs a retransmission timeout that doubles.
   */
  private static int drawWideAreaLatencyMs(int hostId, Random random) {
    int delayMs = 20 + 20 * (hostId % 10) + random.nextInt(400);
    for (int timeoutMs = delayMs + 300; random.nextInt(100) == 0; timeoutMs *= 2) {
      delayMs += timeoutMs;
    }
    return delayMs;
  }

  private void advanceTime(long durationMs) {
    for (long endMs = nowMs + durationMs;
        nowMs < endMs;
        nowMs += ProbeTracker.TICK_INTERVAL.toMillis()) {
      while (!deliveries.isEmpty() && deliveries.peek().timeMs() <= nowMs) {
        deliveries.poll().action().run();
      }
      long nowNanos = nowMs * NANOS_PER_MS;
      ProbeTracker.Actions actions = tracker.handleTick(hosts, nowNanos);
      actions.probes().forEach(host -> sendProbe(host.getStatus().getHostId()));
      if (actions.confirmation() != null) {
        requestConfirmation(actions.confirmation(), nowNanos);
      }
      actions.changes().forEach(this::applyChange);
    }
  }

  private void requestConfirmation(ConfirmationRequest request, long sentNanos) {
    long timeoutMs = SilenceConfirmer.PROBE_TIMEOUT.toMillis();
    List<Integer> suspectIds = request.getHostIdsList();
    Set<Integer> silentIds =
        suspectIds.stream()
            .filter(hostId -> confirmerLatencyMs.applyAsInt(hostId) > timeoutMs)
            .collect(Collectors.toSet());
    int controlMs =
        request.getControlHostIdsList().stream()
            .mapToInt(confirmerLatencyMs::applyAsInt)
            .min()
            .orElseThrow();
    boolean reliable =
        silentIds.size() < suspectIds.size() || controlMs <= request.getControlTimeoutMs();
    deliveries.add(
        new Delivery(
            nowMs + Math.clamp(controlMs, timeoutMs, request.getControlTimeoutMs()),
            () -> tracker.handleConfirmation(suspectIds, reliable ? silentIds : null, sentNanos)));
  }

  private void sendProbe(int hostId) {
    probeCount++;
    int delayMs = latencyMs.applyAsInt(hostId);
    if (delayMs < ProbeTracker.PROBE_TIMEOUT.toMillis()) {
      var result =
          new ProbeResult(bootId, new HostSpace(0, 0, 0), false, defersRoutineRepair, List.of());
      long sentNanos = nowMs * NANOS_PER_MS;
      long endMs = nowMs + delayMs;
      deliveries.add(
          new Delivery(
              endMs, () -> tracker.handleAnswer(hostId, result, sentNanos, endMs * NANOS_PER_MS)));
    }
  }

  private void applyChange(HostChange change) {
    HostRecord.Builder host = hosts.get(change.getHostId() - 1).toBuilder();
    host.getStatusBuilder().setOnline(change.getOnline());
    if (change.getOnline()) {
      host.setProbeLatencyMs(change.getProbeLatencyMs());
      host.getStatusBuilder()
          .setBootId(change.getBootId())
          .setDefersRoutineRepair(change.getDefersRoutineRepair());
    } else {
      markedOffline.add(change.getHostId());
    }
    hosts.set(change.getHostId() - 1, host.build());
  }
}
