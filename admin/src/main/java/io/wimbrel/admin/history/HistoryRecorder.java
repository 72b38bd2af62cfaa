package io.wimbrel.admin.history;

import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ChunkCounts;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.DetectionSurvey;
import io.wimbrel.admin.query.HealthQuery;
import io.wimbrel.admin.query.HistoryQuery;
import io.wimbrel.admin.query.ShardSurvey;
import io.wimbrel.protocol.cluster.TrafficTotals;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DailyTraffic;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HealthSample;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryEntry.ValueCase;
import io.wimbrel.protocol.v1.HistoryRequest;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.Incident;
import io.wimbrel.protocol.v1.ProviderTraffic;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the cluster every second and writes its history, while this node leads the cluster group.
 */
public final class HistoryRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRecorder.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final long PEAK_PERIOD_MS = TimeUnit.MINUTES.toMillis(5);
  private static final long TRAFFIC_INTERVAL_MS = TimeUnit.SECONDS.toMillis(10);
  private static final Set<String> REPAIR_CLASSES =
      Set.of(TrafficClass.URGENT_REPAIR.name(), TrafficClass.REPAIR.name());
  private static final int MAX_UNAVAILABLE_FILES = 20;
  private static final HistoryRequest LAST_ENTRIES_REQUEST =
      HistoryQuery.createRequest(
          1,
          ValueCase.INCIDENT,
          ValueCase.RECENT_SAMPLE,
          ValueCase.PEAK_SAMPLE,
          ValueCase.DAILY_TRAFFIC);

  private final NodeContext context;
  private final ClusterAccess access;
  private List<ProviderTraffic> recordedTraffic = List.of();
  private List<ProviderTraffic> observedTraffic = List.of();
  private long trafficRecordedAtMs;

  private HistoryRecorder(NodeContext context) {
    this.context = context;
    access = new ClusterAccess(context);
  }

  /** context must be that of a metadata node. */
  public static PeriodicTask start(NodeContext context) {
    return PeriodicTask.start(
        "history-recorder", INTERVAL, new HistoryRecorder(context)::recordIfLeader);
  }

  private void recordIfLeader() {
    try {
      Map<ValueCase, HistoryEntry> lastEntries = new EnumMap<>(ValueCase.class);
      callThisNode(HistoryServiceGrpc.getListHistoryMethod(), LAST_ENTRIES_REQUEST)
          .getEntriesList()
          .forEach(entry -> lastEntries.put(entry.getValueCase(), entry));
      recordHistory(series -> lastEntries.getOrDefault(series, HistoryEntry.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      // A follower answers UNAVAILABLE, and a node without a replica UNIMPLEMENTED.
      LOGGER.debug("No history was recorded: {}", e.getMessage());
    }
  }

  private void recordHistory(Function<ValueCase, HistoryEntry> lastEntries) {
    ShardSurvey survey = ShardSurvey.surveyAllShards(access);
    HealthSample sample =
        HealthSamples.createSample(
            ChunkCounts.sumShards(survey.shards(), context.config()),
            survey,
            System.currentTimeMillis());
    List<ProviderTraffic> traffic =
        callThisNode(HistoryServiceGrpc.getGetHostUsageMethod(), Empty.getDefaultInstance())
            .getTrafficList();
    long repairBytes =
        TrafficTotals.computeIncrease(observedTraffic, traffic).stream()
            .filter(row -> REPAIR_CLASSES.contains(row.getTrafficClass()))
            .mapToLong(row -> row.getSentBytes() + row.getReceivedBytes())
            .sum();
    HistoryEntry lastSample = lastEntries.apply(ValueCase.RECENT_SAMPLE);
    var entries = HistoryEntries.newBuilder();
    addIncidents(
        lastEntries.apply(ValueCase.INCIDENT),
        new IncidentRules.Observation(
            sample, lastSample.getRecentSample(), listObservedHosts(survey), repairBytes),
        entries);
    // Advanced before the write, so that a write with an unknown outcome counts nothing twice.
    observedTraffic = traffic;
    addSamples(lastSample, lastEntries.apply(ValueCase.PEAK_SAMPLE), sample, entries);
    if (Math.abs(sample.getTimeMs() - trafficRecordedAtMs) >= TRAFFIC_INTERVAL_MS) {
      addTraffic(lastEntries.apply(ValueCase.DAILY_TRAFFIC), traffic, sample.getTimeMs(), entries);
    }
    if (entries.getEntriesCount() > 0 && !survey.snapshot().getHosts().isEmpty()) {
      callThisNode(HistoryServiceGrpc.getPutHistoryMethod(), entries.build());
    }
  }

  /** Gives unreachable hosts the offline time that no failure detector commits for them. */
  private static List<HostRecord> listObservedHosts(ShardSurvey survey) {
    DetectionSurvey detection = survey.detection();
    return survey.snapshot().getHosts().stream()
        .map(host ->
            detection.areAllHostsUnreachable() && host.getStatus().getOnline()
                ? host.toBuilder().setOfflineSinceMs(detection.unreachableSinceMs()).build()
                : host)
        .toList();
  }

  private void addIncidents(
      HistoryEntry last, IncidentRules.Observation observation, HistoryEntries.Builder entries) {
    for (HistoryEntry entry : IncidentRules.applyObservation(last, observation)) {
      Incident before =
          entry.getId() == last.getId() ? last.getIncident() : Incident.getDefaultInstance();
      Incident.Builder incident = entry.getIncident().toBuilder();
      if (incident.getHostIdsCount() > before.getHostIdsCount()) {
        LOGGER.warn(
            "Incident {} has offline hosts {}, by provider {}",
            entry.getId(),
            incident.getHostIdsList(),
            incident.getHostsByProviderMap());
      }
      if (observation.sample().getUnavailableChunks()
              > (before.getUnavailableFilesCount() == 0
                  ? 0
                  : before.getPeaks().getUnavailableChunks())
          && !observation.sample().getHealthUnknown()) {
        incident.clearUnavailableFiles();
        HealthQuery.listUnavailableFiles(access, MAX_UNAVAILABLE_FILES)
            .forEach(file -> incident.addUnavailableFiles(file.path()));
        LOGGER.warn(
            "Incident {} has {} unavailable chunks, in files such as {}",
            entry.getId(),
            observation.sample().getUnavailableChunks(),
            Json.MAPPER.writeValueAsString(incident.getUnavailableFilesList()));
      }
      if (incident.getSafeAtMs() > before.getSafeAtMs()) {
        LOGGER.info("Incident {} and all earlier ones have reached safety", entry.getId());
      }
      entries.addEntries(entry.toBuilder().setIncident(incident));
    }
  }

  private static void addSamples(
      HistoryEntry lastSample,
      HistoryEntry lastPeaks,
      HealthSample sample,
      HistoryEntries.Builder entries) {
    if (!lastSample.hasRecentSample()
        || !HealthSamples.haveEqualCounts(lastSample.getRecentSample(), sample)) {
      entries.addEntriesBuilder().setId(lastSample.getId() + 1).setRecentSample(sample);
    }
    HealthSample peaks = HealthSamples.mergePeaks(lastPeaks.getPeakSample(), sample);
    if (peaks.getTimeMs() / PEAK_PERIOD_MS != sample.getTimeMs() / PEAK_PERIOD_MS) {
      entries.addEntriesBuilder().setId(lastPeaks.getId() + 1).setPeakSample(sample);
    } else if (!peaks.equals(lastPeaks.getPeakSample())) {
      entries.addEntries(lastPeaks.toBuilder().setPeakSample(peaks));
    }
  }

  private void addTraffic(
      HistoryEntry lastDay,
      List<ProviderTraffic> traffic,
      long nowMs,
      HistoryEntries.Builder entries) {
    if (traffic.equals(recordedTraffic)) {
      return;
    }
    long epochDay = TimeUnit.MILLISECONDS.toDays(nowMs);
    boolean sameDay = lastDay.getDailyTraffic().getEpochDay() == epochDay;
    var totals = new TrafficTotals();
    totals.addRows(sameDay ? lastDay.getDailyTraffic().getTrafficList() : List.of());
    totals.addRows(TrafficTotals.computeIncrease(recordedTraffic, traffic));
    recordedTraffic = traffic;
    trafficRecordedAtMs = nowMs;
    entries
        .addEntriesBuilder()
        .setId(lastDay.getId() + (sameDay ? 0 : 1))
        .setDailyTraffic(
            DailyTraffic.newBuilder().setEpochDay(epochDay).addAllTraffic(totals.listRows()));
  }

  /** Addresses this node rather than the current leader, so that a former leader writes nothing. */
  private <Q, R> R callThisNode(MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.await(
        access.startNodeCall(context.listenAddress(), Role.METADATA, method, request));
  }
}
