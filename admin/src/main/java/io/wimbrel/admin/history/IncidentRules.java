package io.wimbrel.admin.history;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HealthSample;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.Incident;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an incident begins, becomes safe and ends. All state is in the recorded incident, so
 * a new leader continues it.
 */
final class IncidentRules {
  /** Hosts that went offline this recently belong to a new incident. */
  private static final long OUTAGE_WINDOW_MS = TimeUnit.SECONDS.toMillis(30);

  /** An outage of this size is an incident even if it puts no chunk at risk. */
  private static final int MIN_OUTAGE_HOST_COUNT = 3;

  private static final double MIN_OUTAGE_HOST_FRACTION = 0.01;

  /** The hosts of one outage miss their first probes at most this far apart. */
  private static final long PROBE_INTERVAL_MS = TimeUnit.SECONDS.toMillis(2);

  /** Exceeds the probe interval, so that the hosts have reported the last repair bytes. */
  private static final long END_CONFIRMATION_MS = TimeUnit.SECONDS.toMillis(5);

  /** Churn keeps the backlog above 0, so an incident ends at this fraction of its peak. */
  private static final double REMAINING_BACKLOG_FRACTION = 0.01;

  /**
   * The cluster at one time.
   *
   * @param repairBytes the repair traffic since the previous observation
   */
  record Observation(
      HealthSample sample, HealthSample previousSample, List<HostRecord> hosts, long repairBytes) {

    List<HostRecord> listHostsOfflineAfter(long timeMs) {
      return hosts.stream()
          .filter(host ->
              host.getOfflineSinceMs() > Math.max(0, timeMs) && !host.getStatus().getRemoved())
          .toList();
    }
  }

  private IncidentRules() {}

  /**
   * Returns the entries to write, in order. last is the newest incident; its id is 0 if none
   * exists.
   */
  static List<HistoryEntry> applyObservation(HistoryEntry last, Observation observation) {
    Incident previous = addLateHosts(last.getIncident(), observation);
    boolean exists = last.getId() != 0;
    Incident.Builder next = detectIncident(previous, observation);
    Incident.Builder updated = previous.toBuilder();
    if (next != null && previous.getEndedAtMs() == 0) {
      updated.setEndedAtMs(Math.max(previous.getSafeAtMs(), next.getStartedAtMs()));
    } else if (next == null && previous.getEndedAtMs() == 0) {
      updateIncident(updated, observation);
    } else if (next == null
        && observation.sample().getTimeMs() - previous.getEndedAtMs() <= END_CONFIRMATION_MS) {
      updated.setRepairBytes(previous.getRepairBytes() + observation.repairBytes());
    }
    List<HistoryEntry> entries = new ArrayList<>();
    if (exists && !updated.build().equals(last.getIncident())) {
      entries.add(last.toBuilder().setIncident(updated).build());
    }
    if (next != null) {
      updateIncident(next, observation);
      entries.add(HistoryEntry.newBuilder().setId(last.getId() + 1).setIncident(next).build());
    }
    return entries;
  }

  /** Adds the hosts of the same outage that were detected later. They may reopen the incident. */
  private static Incident addLateHosts(Incident recorded, Observation observation) {
    Incident.Builder incident = recorded.toBuilder();
    addHosts(
        incident,
        observation.listHostsOfflineAfter(recorded.getStartedAtMs() - PROBE_INTERVAL_MS).stream()
            .filter(host -> host.getOfflineSinceMs() <= getOutageEndMs(recorded))
            .toList());
    if (incident.getHostIdsCount() > recorded.getHostIdsCount()) {
      incident.clearEndedAtMs();
      if (isDataAtRisk(observation.sample()) || observation.sample().getHealthUnknown()) {
        incident.clearSafeAtMs();
      }
    }
    return incident.build();
  }

  private static boolean isDataAtRisk(HealthSample sample) {
    return sample.getUnsafeChunks() > 0 || sample.getUnavailableChunks() > 0;
  }

  private static Incident.@Nullable Builder detectIncident(
      Incident previous, Observation observation) {
    long nowMs = observation.sample().getTimeMs();
    boolean unresolved = previous.getStartedAtMs() != 0 && previous.getSafeAtMs() == 0;
    if (unresolved && nowMs - previous.getStartedAtMs() <= OUTAGE_WINDOW_MS) {
      return null;
    }

    List<HostRecord> hosts =
        observation
            .listHostsOfflineAfter(Math.max(nowMs - OUTAGE_WINDOW_MS, getOutageEndMs(previous)))
            .stream()
            .sorted(Comparator.comparingLong(HostRecord::getOfflineSinceMs))
            .toList();
    // Churn often puts a new chunk at risk for less than the time between two samples.
    boolean persistentRisk =
        isDataAtRisk(observation.sample()) && isDataAtRisk(observation.previousSample());
    long onlineCount =
        observation.hosts().stream().filter(host -> HostStatuses.isLive(host.getStatus())).count();
    if ((unresolved || !persistentRisk)
        && hosts.size() < Math.max(MIN_OUTAGE_HOST_COUNT, MIN_OUTAGE_HOST_FRACTION * onlineCount)) {
      return null;
    }
    // The median keeps an unrelated earlier failure from moving the start.
    var incident =
        Incident.newBuilder()
            .setStartedAtMs(
                hosts.isEmpty()
                    ? nowMs
                    : Math.min(nowMs, hosts.get(hosts.size() / 2).getOfflineSinceMs()))
            .setDegradedChunksBefore(observation.previousSample().getDegradedChunks());
    if (previous.getStartedAtMs() != 0 && previous.getEndedAtMs() == 0) {
      // The new incident inherits the backlog of the one that it ends.
      incident.setDegradedChunksBefore(previous.getDegradedChunksBefore());
    }
    addHosts(incident, hosts);
    return incident;
  }

  private static void updateIncident(Incident.Builder incident, Observation observation) {
    HealthSample sample = observation.sample();
    incident
        .setPeaks(HealthSamples.mergePeaks(incident.getPeaks(), sample))
        .setRepairBytes(incident.getRepairBytes() + observation.repairBytes());

    if (sample.getHealthUnknown() || isDataAtRisk(sample)) {
      return;
    }
    if (incident.getSafeAtMs() == 0) {
      incident.setSafeAtMs(sample.getTimeMs());
    }
    if (sample.getDegradedChunks()
        <= Math.max(
            (double) incident.getDegradedChunksBefore(),
            REMAINING_BACKLOG_FRACTION * (double) incident.getPeaks().getDegradedChunks())) {
      incident.setEndedAtMs(sample.getTimeMs());
    }
  }

  /** Hosts that fail later belong to another incident, even if this one never becomes safe. */
  private static long getOutageEndMs(Incident incident) {
    long endMs = incident.getStartedAtMs() + OUTAGE_WINDOW_MS;
    return incident.getSafeAtMs() == 0 ? endMs : Math.min(endMs, incident.getSafeAtMs());
  }

  private static void addHosts(Incident.Builder incident, List<HostRecord> hosts) {
    Set<Integer> hostIds = new TreeSet<>(incident.getHostIdsList());
    for (HostRecord host : hosts) {
      if (hostIds.add(host.getStatus().getHostId())) {
        incident.putHostsByProvider(
            host.getProvider(), incident.getHostsByProviderOrDefault(host.getProvider(), 0) + 1);
      }
    }
    incident.clearHostIds().addAllHostIds(hostIds);
  }
}
