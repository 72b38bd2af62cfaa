package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.v1.HealthSample;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryEntry.ValueCase;
import io.wimbrel.protocol.v1.HistoryRequest;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import io.wimbrel.protocol.v1.Incident;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the recorded incidents, operator actions and health samples. */
public final class HistoryQuery {
  /**
   * One incident. If the next one begins before it is safe, they share their end and their time to
   * safety.
   *
   * @param endedAt when its backlog was repaired, or the next incident began after it was safe;
   *     null until then
   * @param timeToSafetyS null unless it reached a time with no chunk at risk or unavailable
   * @param countedFromIncident the id of the incident from whose start timeToSafetyS counts
   * @param healthWasUnknown the peaks may be too low
   * @param repairBytes from startedAt to endedAt, so overlapping incidents count the same bytes
   * @param unavailableFiles a sample
   * @param missingWrites null unless the incident is a metadata restore
   */
  public record IncidentRow(
      int id,
      Instant startedAt,
      @Nullable Instant endedAt,
      @Nullable Double timeToSafetyS,
      int countedFromIncident,
      List<Integer> hosts,
      Map<String, Integer> hostsByProvider,
      long peakDegradedChunks,
      long peakUnsafeChunks,
      long peakUnavailableChunks,
      boolean healthWasUnknown,
      boolean allHostsWereUnreachable,
      long repairBytes,
      List<String> unavailableFiles,
      @Nullable MissingWrites missingWrites) {}

  /** The window in which a metadata restore may have lost acknowledged writes. */
  public record MissingWrites(Instant from, Instant until) {}

  /** One operator action; user is the caller's operating system user. */
  public record ActionRow(Instant time, String user, String command) {}

  /** Counts that hold from time until the next sample. */
  public record SampleRow(
      Instant time,
      long degradedChunks,
      long unsafeChunks,
      long unavailableChunks,
      long hostsOffline,
      boolean healthKnown) {}

  private HistoryQuery() {}

  /** Lists incidents, newest first. */
  public static List<IncidentRow> listIncidents(ClusterAccess access, int limit) {
    checkRange("limit", limit, 1, Integer.MAX_VALUE);
    // An incident beyond limit can determine the time to safety of a newer one.
    return convertIncidents(fetchEntries(access, ValueCase.INCIDENT, Integer.MAX_VALUE).toList())
        .stream()
        .limit(limit)
        .toList();
  }

  /** Returns the windows of the restores among incidents. */
  public static List<MissingWrites> listMissingWrites(List<IncidentRow> incidents) {
    return incidents.stream().flatMap(row -> Stream.ofNullable(row.missingWrites())).toList();
  }

  /** Converts entries, which are ordered newest first. */
  static List<IncidentRow> convertIncidents(List<HistoryEntry> entries) {
    List<IncidentRow> rows = new ArrayList<>();
    while (rows.size() < entries.size()) {
      int endIndex = rows.size() + 1;
      while (endIndex < entries.size() && entries.get(endIndex).getIncident().getSafeAtMs() == 0) {
        endIndex++;
      }
      List<HistoryEntry> overlapping = entries.subList(rows.size(), endIndex);
      overlapping.forEach(entry -> rows.add(convertIncident(entry, overlapping)));
    }
    return rows;
  }

  /** Lists actions, newest first. */
  public static List<ActionRow> listActions(ClusterAccess access, int limit) {
    return fetchEntries(access, ValueCase.ACTION, limit)
        .map(HistoryEntry::getAction)
        .map(action ->
            new ActionRow(
                Instant.ofEpochMilli(action.getTimeMs()), action.getUser(), action.getCommand()))
        .toList();
  }

  /**
   * Lists, oldest first, the latest changes ("recent") or the peaks of each five minutes ("week").
   */
  public static List<SampleRow> listSamples(ClusterAccess access, String range) {
    Stream<HealthSample> samples =
        switch (range) {
          case "", "recent" ->
              fetchEntries(access, ValueCase.RECENT_SAMPLE, Integer.MAX_VALUE)
                  .map(HistoryEntry::getRecentSample);
          case "week" ->
              fetchEntries(access, ValueCase.PEAK_SAMPLE, Integer.MAX_VALUE)
                  .map(HistoryEntry::getPeakSample);
          default ->
              throw new IllegalArgumentException(
                  "range must be recent or week, but was '" + range + "'");
        };
    return samples
        .map(sample ->
            new SampleRow(
                Instant.ofEpochMilli(sample.getTimeMs()),
                sample.getDegradedChunks(),
                sample.getUnsafeChunks(),
                sample.getUnavailableChunks(),
                sample.getHostsOffline(),
                !sample.getHealthUnknown()))
        .toList()
        .reversed();
  }

  public static HistoryRequest createRequest(int maxEntries, ValueCase... series) {
    return HistoryRequest.newBuilder()
        .setMaxEntries(maxEntries)
        .addAllSeries(Stream.of(series).map(ValueCase::getNumber).toList())
        .build();
  }

  static Stream<HistoryEntry> fetchEntries(ClusterAccess access, ValueCase series, int limit) {
    checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return access
        .callCluster(HistoryServiceGrpc.getListHistoryMethod(), createRequest(limit, series))
        .getEntriesList()
        .stream();
  }

  /** Returns null for 0. */
  static @Nullable Instant convertTime(long timeMs) {
    return timeMs == 0 ? null : Instant.ofEpochMilli(timeMs);
  }

  /** overlapping holds the incidents of one period without safety, newest first. */
  private static IncidentRow convertIncident(HistoryEntry entry, List<HistoryEntry> overlapping) {
    Incident newest = overlapping.getFirst().getIncident();
    HistoryEntry oldest = overlapping.getLast();
    Incident incident = entry.getIncident();
    HealthSample peaks = incident.getPeaks();
    Map<String, Integer> hostsByProvider = new LinkedHashMap<>();
    new TreeMap<>(incident.getHostsByProviderMap())
        .entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .forEachOrdered(
                provider -> hostsByProvider.put(provider.getKey(), provider.getValue()));
    return new IncidentRow(
        entry.getId(),
        Instant.ofEpochMilli(incident.getStartedAtMs()),
        convertTime(newest.getEndedAtMs()),
        newest.getSafeAtMs() == 0
            ? null
            : (newest.getSafeAtMs() - oldest.getIncident().getStartedAtMs()) / 1000.0,
        oldest.getId(),
        incident.getHostIdsList(),
        hostsByProvider,
        peaks.getDegradedChunks(),
        peaks.getUnsafeChunks(),
        peaks.getUnavailableChunks(),
        peaks.getHealthUnknown(),
        peaks.getAllHostsUnreachable(),
        overlapping.stream()
            .filter(other -> other.getId() >= entry.getId())
            .mapToLong(other -> other.getIncident().getRepairBytes())
            .sum(),
        incident.getUnavailableFilesList(),
        incident.getRestoredUntilMs() == 0
            ? null
            : new MissingWrites(
                Instant.ofEpochMilli(incident.getRestoredUntilMs()),
                Instant.ofEpochMilli(incident.getStartedAtMs())));
  }
}
