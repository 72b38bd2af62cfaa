package io.wimbrel.metadata.detection;

import static io.wimbrel.metadata.detection.HostObservation.CONFIRMATION_NANOS;
import static io.wimbrel.metadata.detection.HostObservation.EXTENDED_SILENCE_NANOS;
import static io.wimbrel.metadata.detection.HostObservation.MAX_PROBE_INTERVAL_NANOS;
import static io.wimbrel.metadata.detection.HostObservation.MIN_PROBE_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wimbrel.metadata.detection.HostObservation.Phase;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.ConfirmationRequest;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.HostClient.ProbeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts to probe, which to have confirmed by a second node, and which state changes
 * to commit. A host's silence counts only while some other host, a control, answers this observer.
 * It performs no I/O and reads no clock. Not thread-safe.
 */
final class ProbeTracker {
  static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  /** Silence is measured separately, so this only limits how slow an online host can be. */
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  /** A longer gap between ticks is a pause; one between answers, beyond latency, is isolation. */
  static final long MAX_GAP_NANOS = SECONDS.toNanos(1);

  /** Sets the probe interval, within the limits in HostObservation. */
  private static final int TARGET_PROBES_PER_S = 500;

  private static final long STATISTICS_INTERVAL_NANOS = SECONDS.toNanos(15);
  private static final int CONTROL_HOST_COUNT = 8;

  /** Limits the host events that online hosts can cause by changing their boot ids or space. */
  private static final long ONLINE_UPDATE_INTERVAL_NANOS = SECONDS.toNanos(1) / 2;

  /** A new connection takes three round trips until its first probe is answered. */
  private static final int CONFIRMATION_ROUND_TRIPS = 4;

  /** Packet loss alone makes a smaller fraction of the hosts answer late. */
  private static final double OVERLOAD_LATE_FRACTION = 0.05;

  /** Far below OVERLOAD_LATE_FRACTION, because answers can be much later during an overload. */
  private static final double SPREADING_LATE_FRACTION = 0.001;

  private static final int SILENT_HOSTS_PER_LATE_HOST = 4;

  /** The I/O that one tick requires. */
  record Actions(
      List<HostRecord> probes,
      @Nullable ConfirmationRequest confirmation,
      List<HostChange> changes) {}

  /**
   * How far the recorded host states can be trusted.
   *
   * @param isolated no host answers this observer
   * @param unresolvedHostCount hosts that are recorded as online without current evidence
   * @param delegationRequired this observer is isolated, or most hosts answer only other observers
   */
  record Assessment(boolean isolated, int unresolvedHostCount, boolean delegationRequired) {}

  private final Map<Integer, HostObservation> observations = new HashMap<>();
  private final List<HostObservation> onlineHosts = new ArrayList<>();

  /** The hosts that answered last, the most recent one first. */
  private final SequencedSet<HostObservation> controls = new LinkedHashSet<>();

  private final SweepTrigger sweepTrigger;
  private long lastTickNanos;
  private long lastResumeNanos;
  private int featureLevel;
  private long lastStatisticsNanos;
  private long lastOnlineUpdateNanos;
  private long lastAnswerNanos;
  private long lastAnsweredProbeSentNanos;

  ProbeTracker(long nowNanos) {
    lastTickNanos = nowNanos;
    lastResumeNanos = nowNanos;
    sweepTrigger = new SweepTrigger(nowNanos);
    lastStatisticsNanos = nowNanos;
    lastOnlineUpdateNanos = nowNanos;
    lastAnswerNanos = nowNanos;
    lastAnsweredProbeSentNanos = nowNanos;
  }

  void setFeatureLevel(int committedLevel) {
    featureLevel = committedLevel;
  }

  /** Returns the due actions. A change is returned by every tick until hosts reflects it. */
  Actions handleTick(List<HostRecord> allHosts, long nowNanos) {
    if (nowNanos - lastTickNanos > MAX_GAP_NANOS) {
      discardSilence(nowNanos);
      lastResumeNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    List<HostRecord> hosts =
        allHosts.stream().filter(host -> !host.getStatus().getRemoved()).toList();
    boolean statisticsDue = nowNanos - lastStatisticsNanos >= STATISTICS_INTERVAL_NANOS;
    if (statisticsDue) {
      lastStatisticsNanos = nowNanos;
      // Forgets the hosts that were removed or whose records have expired.
      observations
          .keySet()
          .retainAll(
              hosts.stream().map(host -> host.getStatus().getHostId()).collect(Collectors.toSet()));
    }
    collectOnlineHosts(hosts);
    // When few hosts survive, they must answer often enough to rule out isolation.
    if (sweepTrigger.startSweepIfDue(onlineHosts, nowNanos)
        || nowNanos - lastAnswerNanos >= MIN_PROBE_INTERVAL_NANOS) {
      observations.values().forEach(host -> host.scheduleProbe(nowNanos));
    }
    long intervalNanos =
        Math.clamp(
            SECONDS.toNanos(onlineHosts.size()) / TARGET_PROBES_PER_S,
            MIN_PROBE_INTERVAL_NANOS,
            MAX_PROBE_INTERVAL_NANOS);
    List<HostChange> changes = new ArrayList<>();
    ConfirmationRequest confirmation = null;
    if (!isIsolated(nowNanos) && !controls.isEmpty()) {
      confirmation = startConfirmation(nowNanos);
      addOfflineChanges(nowNanos, changes);
    }
    List<HostRecord> probes = new ArrayList<>();
    for (HostRecord record : hosts) {
      HostObservation host = getObservation(record.getStatus().getHostId());
      addObservedChange(record, host, statisticsDue, changes);
      if (host.isProbeDue(nowNanos)) {
        host.recordProbe(intervalNanos, nowNanos);
        probes.add(record);
      }
    }
    return new Actions(probes, confirmation, changes);
  }

  /** Records the answer to the probe sent at sentNanos. A failed probe is only silence. */
  void handleAnswer(int hostId, ProbeResult result, long sentNanos, long nowNanos) {
    if (isIsolated(nowNanos)) {
      // TCP's exponential backoff delays other connections by up to the duration of the isolation.
      discardSilence(nowNanos + Math.min(nowNanos - lastAnswerNanos, EXTENDED_SILENCE_NANOS));
    }
    HostObservation host = getObservation(hostId);
    host.recordAnswer(result, sentNanos, nowNanos);
    lastAnswerNanos = nowNanos;
    if (sentNanos - lastAnsweredProbeSentNanos > 0) {
      lastAnsweredProbeSentNanos = sentNanos;
    }
    controls.addFirst(host);
    if (controls.size() > CONTROL_HOST_COUNT) {
      controls.removeLast();
    }
  }

  /**
   * Records the other observers' answer about the suspects of the tick at sentNanos. silentHostIds
   * is null when none of them could tell.
   */
  void handleConfirmation(
      List<Integer> suspectHostIds, @Nullable Set<Integer> silentHostIds, long sentNanos) {
    for (int hostId : suspectHostIds) {
      HostObservation host = observations.get(hostId);
      if (host == null
          || host.phase != Phase.CONFIRMING
          || host.confirmationSentNanos != sentNanos) {
        continue;
      }
      host.reachedOnlyByPeer = silentHostIds != null && !silentHostIds.contains(hostId);
      if (host.reachedOnlyByPeer) {
        host.verified = true;
        host.restartSilence(lastTickNanos);
      } else {
        host.phase = silentHostIds == null ? Phase.UNANSWERED : Phase.CONFIRMED_SILENT;
      }
    }
  }

  /** Probes the hosts ahead of their schedule, because transfers to them failed. */
  void expediteProbes(List<Integer> hostIds) {
    for (int hostId : hostIds) {
      HostObservation host = observations.get(hostId);
      if (host != null) {
        host.expediteProbe();
      }
    }
  }

  /** Returns how long the host had been silent at the last tick. */
  long getSilenceMs(int hostId) {
    return NANOSECONDS.toMillis(getObservation(hostId).getSilenceNanos(lastTickNanos));
  }

  /** Returns for how long no host had answered at the last tick, or 0 if hosts answer. */
  long getTotalSilenceMs() {
    if (onlineHosts.isEmpty() || (!controls.isEmpty() && !isIsolated(lastTickNanos))) {
      return 0;
    }
    long silenceNanos = Math.min(lastTickNanos - lastAnswerNanos, lastTickNanos - lastResumeNanos);
    return Math.max(1, NANOSECONDS.toMillis(silenceNanos));
  }

  /** Assesses the hosts of the last tick. */
  Assessment assessHosts() {
    boolean isolated = !onlineHosts.isEmpty() && isIsolated(lastTickNanos);
    return new Assessment(
        isolated,
        countOnlineHosts(host -> isolated || !host.verified || host.isOverdue(lastTickNanos)),
        isolated || 2 * countOnlineHosts(host -> host.reachedOnlyByPeer) > onlineHosts.size());
  }

  private void collectOnlineHosts(List<HostRecord> hosts) {
    onlineHosts.clear();
    for (HostRecord record : hosts) {
      HostObservation host = getObservation(record.getStatus().getHostId());
      if (record.getStatus().getOnline()) {
        onlineHosts.add(host);
      } else if (host.isSuspect(lastTickNanos)) {
        // A confirmation counts once: another observer may mark the host online again.
        host.phase = Phase.UNANSWERED;
        host.verified = false;
      }
    }
  }

  private boolean isIsolated(long nowNanos) {
    long latencyNanos = controls.isEmpty() ? 0 : controls.getFirst().latency.getPeakNanos();
    return nowNanos - lastAnswerNanos > MAX_GAP_NANOS + latencyNanos;
  }

  /** Silence observed while this node was paused or isolated is no evidence about the hosts. */
  private void discardSilence(long restartNanos) {
    for (HostObservation host : onlineHosts) {
      host.verified = false;
      if (host.phase != Phase.ANSWERING) {
        host.restartSilence(restartNanos);
      }
    }
  }

  private @Nullable ConfirmationRequest startConfirmation(long nowNanos) {
    var request = ConfirmationRequest.newBuilder();
    for (HostObservation host : onlineHosts) {
      if (host.isConfirmationDue(nowNanos)) {
        host.phase = Phase.CONFIRMING;
        host.confirmationSentNanos = nowNanos;
        request.addHostIds(host.hostId);
      }
    }
    if (request.getHostIdsCount() == 0) {
      return null;
    }
    controls.forEach(control -> request.addControlHostIds(control.hostId));
    long controlLatencyNanos =
        controls.stream()
            .filter(control -> !control.isSuspect(nowNanos))
            .mapToLong(control -> control.latency.getPeakNanos())
            .min()
            .orElse(0);
    long timeoutNanos =
        Math.max(CONFIRMATION_NANOS, CONFIRMATION_ROUND_TRIPS * controlLatencyNanos);
    return request.setControlTimeoutMs((int) NANOSECONDS.toMillis(timeoutNanos)).build();
  }

  private void addOfflineChanges(long nowNanos, List<HostChange> changes) {
    List<HostObservation> silentHosts =
        onlineHosts.stream()
            .filter(host ->
                host.phase == Phase.CONFIRMED_SILENT
                    && host.isOverdue(nowNanos)
                    && lastAnsweredProbeSentNanos - host.confirmationSentNanos >= 0)
            .toList();
    boolean overloaded = !silentHosts.isEmpty() && isOverloaded(nowNanos);
    boolean spreading = overloaded && isOverloadSpreading(nowNanos);
    for (HostObservation host : silentHosts) {
      boolean probablyLate = host.isResponsive(nowNanos) ? spreading : overloaded;
      if (!probablyLate || host.getSilenceNanos(nowNanos) >= EXTENDED_SILENCE_NANOS) {
        changes.add(HostChange.newBuilder().setHostId(host.hostId).setOnline(false).build());
      }
    }
  }

  /**
   * Returns whether so many hosts answer late that the silent ones are probably late too. Hosts
   * that were just marked offline count as silent, so that the last hosts of an outage are not
   * delayed.
   */
  private boolean isOverloaded(long nowNanos) {
    int lateCount =
        countOnlineHosts(host -> host.hasAnsweredLateSince(nowNanos - EXTENDED_SILENCE_NANOS));
    long silentCount =
        observations.values().stream()
            .filter(host ->
                host.isSuspect(nowNanos) && host.getSilenceNanos(nowNanos) < EXTENDED_SILENCE_NANOS)
            .count();
    return lateCount > OVERLOAD_LATE_FRACTION * onlineHosts.size()
        && silentCount <= (long) SILENT_HOSTS_PER_LATE_HOST * lateCount;
  }

  /**
   * Returns whether responsive hosts still become late. Otherwise the overload is confined to the
   * others, and does not explain the silence of such a host.
   */
  private boolean isOverloadSpreading(long nowNanos) {
    return countOnlineHosts(host -> host.hasBecomeLateSince(nowNanos - MAX_PROBE_INTERVAL_NANOS))
        > SPREADING_LATE_FRACTION * onlineHosts.size();
  }

  private void addObservedChange(
      HostRecord record, HostObservation host, boolean statisticsDue, List<HostChange> changes) {
    ProbeResult result = host.lastResult;
    if (result == null
        || !host.verified
        || host.reachedOnlyByPeer
        || host.isSuspect(lastTickNanos)) {
      return;
    }
    HostStatus status = record.getStatus();
    HostSpace space = result.space().limitTo(record);
    boolean full = result.full() || space.storedBytes() > record.getCapacityBytes();
    HostSpace recordedSpace = HostSpace.of(record);
    int latencyMs = (int) NANOSECONDS.toMillis(host.latency.getMedianNanos());
    boolean deferring = featureLevel >= FeatureLevels.LEVEL_3 && result.defersRoutineRepair();
    boolean statusChanged =
        !status.getOnline()
            || status.getBootId() != result.bootId()
            || status.getFull() != full
            || status.getDefersRoutineRepair() != deferring
            || space.acceptsUploads() != recordedSpace.acceptsUploads()
            || ((space.isLow() || recordedSpace.isLow())
                && Math.abs(space.freeBytes() - record.getFreeBytes())
                    > space.getReserveBytes() / 5);
    boolean statisticsChanged =
        space.differsFrom(recordedSpace, record.getCapacityBytes() / 100)
            || Math.abs(latencyMs - record.getProbeLatencyMs())
                > 50 + record.getProbeLatencyMs() / 2;
    if ((statusChanged && (!status.getOnline() || admitOnlineUpdate()))
        || (statisticsDue && statisticsChanged)) {
      changes.add(
          HostChange.newBuilder()
              .setHostId(status.getHostId())
              .setOnline(true)
              .setBootId(result.bootId())
              .setFull(full)
              .setDefersRoutineRepair(deferring)
              .setFreeBytes(space.freeBytes())
              .setStoredBytes(space.storedBytes())
              .setTrashBytes(space.trashBytes())
              .setProbeLatencyMs(latencyMs)
              .build());
    }
  }

  /** Admits all updates of one tick per ONLINE_UPDATE_INTERVAL_NANOS. */
  private boolean admitOnlineUpdate() {
    if (lastTickNanos - lastOnlineUpdateNanos >= ONLINE_UPDATE_INTERVAL_NANOS) {
      lastOnlineUpdateNanos = lastTickNanos;
    }
    return lastOnlineUpdateNanos == lastTickNanos;
  }

  private int countOnlineHosts(Predicate<HostObservation> condition) {
    return (int) onlineHosts.stream().filter(condition).count();
  }

  private HostObservation getObservation(int hostId) {
    return observations.computeIfAbsent(hostId, _ -> new HostObservation(hostId, lastTickNanos));
  }
}
