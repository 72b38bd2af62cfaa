package io.wimbrel.admin.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HealthSample;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.Incident;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentRulesTest {
  private final List<HostRecord> hosts = new ArrayList<>();
  private final NavigableMap<Integer, HistoryEntry> entries = new TreeMap<>();
  private HealthSample previousSample = HealthSample.getDefaultInstance();
  private long nowMs = 1_000_000;

  @BeforeEach
  void registerHosts() {
    for (int hostId = 1; hostId <= 1000; hostId++) {
      hosts.add(
          HostRecord.newBuilder()
              .setProvider("provider-" + (hostId - 1) / 50)
              .setStatus(HostStatus.newBuilder().setHostId(hostId).setOnline(true))
              .build());
    }
  }

  @Test
  void recordsOutageFromFirstUnansweredProbeUntilBacklogIsRepaired() {
    observeCounts(7, 0, 0);
    long startMs = nowMs;
    failHosts(1, 80);
    nowMs += 2000;
    observeCounts(500, 40, 2);
    observeCounts(300, 0, 0);
    observeCounts(7, 0, 0);
    nowMs += 60_000;
    observeCounts(7, 0, 0);

    assertThat(entries).hasSize(1);
    Incident incident = getLastIncident();
    assertThat(List.of(incident.getStartedAtMs(), incident.getSafeAtMs(), incident.getEndedAtMs()))
        .containsExactly(startMs, startMs + 4000, startMs + 5000);
    assertThat(incident.getHostsByProviderMap())
        .isEqualTo(Map.of("provider-0", 50, "provider-1", 30));
    assertThat(incident.getPeaks().getUnsafeChunks()).isEqualTo(40);
    assertThat(incident.getPeaks().getUnavailableChunks()).isEqualTo(2);
    assertThat(incident.getRepairBytes()).isEqualTo(300);
  }

  @Test
  void ignoresChurnAndRiskInOnlyOneSample() {
    for (int hostId = 1; hostId <= 100; hostId++) {
      failHosts(hostId, hostId);
      observeCounts(100, 1, 0);
      observeCounts(100, 0, 0);
      nowMs += 20_000;
    }
    assertThat(entries).isEmpty();
  }

  @Test
  void recordsRiskWithoutOfflineHosts() {
    observeCounts(5, 5, 0);
    observeCounts(5, 5, 0);
    assertThat(getLastIncident().getPeaks().getUnsafeChunks()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "1, 3600000"})
  void recordsSecondOutageSeparatelyEvenIfFirstLostData(int unavailableCount, long gapMs) {
    failHosts(1, 50);
    observeCounts(500, 0, unavailableCount);
    nowMs += gapMs;
    observeCounts(400, 0, unavailableCount);
    failHosts(51, 70);
    observeCounts(900, 9, unavailableCount);
    observeCounts(900, 9, unavailableCount);

    assertThat(entries.values())
        .map(entry -> entry.getIncident().getHostIdsCount())
        .containsExactly(50, 20);
    Incident first = entries.firstEntry().getValue().getIncident();
    assertThat(first.getEndedAtMs()).isEqualTo(getLastIncident().getStartedAtMs());
    assertThat(first.getSafeAtMs() == 0).isEqualTo(unavailableCount > 0);
  }

  @Test
  void reachesNoSafetyWhileHealthIsUnknown() {
    failHosts(1, 50);
    observeCounts(500, 40, 0);
    observeSample(HealthSample.newBuilder().setHealthUnknown(true));
    assertThat(getLastIncident().getSafeAtMs()).isZero();
  }

  @Test
  void reopensIncidentWhenItsLastHostsAreDetectedAfterASafeSample() {
    long startMs = nowMs;
    failHosts(1, 20);
    observeCounts(0, 0, 0);
    nowMs = startMs + 200;
    failHosts(21, 80);
    nowMs += 1000;
    observeCounts(500, 40, 0);
    observeCounts(500, 40, 0);

    assertThat(entries).hasSize(1);
    assertThat(getLastIncident().getHostIdsCount()).isEqualTo(80);
    assertThat(getLastIncident().getSafeAtMs()).isZero();
    assertThat(getLastIncident().getEndedAtMs()).isZero();
  }

  private Incident getLastIncident() {
    return entries.lastEntry().getValue().getIncident();
  }

  private void failHosts(int firstId, int lastId) {
    hosts
        .subList(firstId - 1, lastId)
        .replaceAll(host ->
            host.toBuilder()
                .setOfflineSinceMs(nowMs)
                .setStatus(host.getStatus().toBuilder().setOnline(false))
                .build());
  }

  private void observeCounts(int degradedCount, int unsafeCount, int unavailableCount) {
    observeSample(
        HealthSample.newBuilder()
            .setDegradedChunks(degradedCount)
            .setUnsafeChunks(unsafeCount)
            .setUnavailableChunks(unavailableCount));
  }

  /** Advances the time by 1 s, in which repair moves 100 bytes. */
  private void observeSample(HealthSample.Builder counts) {
    nowMs += 1000;
    HealthSample sample = counts.setTimeMs(nowMs).build();
    HistoryEntry last =
        entries.isEmpty() ? HistoryEntry.getDefaultInstance() : entries.lastEntry().getValue();
    IncidentRules.applyObservation(
            last, new IncidentRules.Observation(sample, previousSample, hosts, 100))
        .forEach(entry -> entries.put(entry.getId(), entry));
    previousSample = sample;
  }
}
