package io.wimbrel.metadata.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.HostClient.ProbeResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts to probe, which to have confirmed by a second node, and which state changes
 * to commit. It performs no I/O and reads no clock. Not thread-safe.
 */
final class ProbeTracker {
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long LONG_SILENCE_NANOS = SECONDS.toNanos(600);
  private static final long LONG_SILENCE_PROBE_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final long MIN_SUSPICION_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_SUSPICION_NANOS = SECONDS.toNanos(3);
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);
  private static final long STATISTICS_INTERVAL_NANOS = SECONDS.toNanos(15);

  /** The silence required while suspects often turn out to be slow rather than offline. */
  private static final long EXTENDED_SILENCE_NANOS = SECONDS.toNanos(5);

  private static final int SUSPECTS_PER_LATE_ANSWER = 4;
  private static final long LATE_ANSWER_NANOS = MILLISECONDS.toNanos(1500);
  private static final double LATE_ANSWER_DECAY_NANOS = SECONDS.toNanos(5);

  /** This many suspects at once indicate a correlated outage, so every host is probed at once. */
  private static final int SWEEP_SUSPECT_COUNT = 5;

  /**
   * A sweep also starts before any host is suspect, once this fraction of the hosts has a delayed
   * probe. A sweep does not shorten the silence after which a host is marked offline.
   */
  private static final double SWEEP_DELAYED_FRACTION = 0.003;

  private static final long MIN_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(150);

  /** An observer that reaches less than this fraction of the online hosts reports no failure. */
  private static final double MIN_REACHABLE_FRACTION = 0.1;

  /** The I/O that one tick requires. */
  record Actions(List<HostRecord> probes, List<Integer> suspectHostIds, List<HostChange> changes) {}

  private enum Phase {
    ANSWERING,
    UNANSWERED,
    CONFIRMING,
    CONFIRMED_SILENT
  }

  private static final class HostState {
    Phase phase = Phase.ANSWERING;
    boolean awaitingProbe;
    long nextProbeNanos;
    long probeSentNanos;
    long unansweredSinceNanos;
    long confirmationSentNanos;
    long peakLatencyNanos;
    @Nullable ProbeResult lastResult;
    private final long[] recentLatencyNanos = new long[3];

    void recordLatency(long sampleNanos) {
      // Rises at once and decays slowly, so that a host with variable latency is not suspected.
      peakLatencyNanos = Math.max(Math.min(sampleNanos, MAX_SUSPICION_NANOS), peakLatencyNanos / 2);
      System.arraycopy(recentLatencyNanos, 0, recentLatencyNanos, 1, 2);
      recentLatencyNanos[0] = Math.min(sampleNanos, MAX_SUSPICION_NANOS);
    }

    /** The median excludes a single slow probe, such as one that opened the connection. */
    long getMedianLatencyNanos() {
      return Math.clamp(
          recentLatencyNanos[0],
          Math.min(recentLatencyNanos[1], recentLatencyNanos[2]),
          Math.max(recentLatencyNanos[1], recentLatencyNanos[2]));
    }

    boolean isSuspect(long nowNanos) {
      return isUnanswered(MIN_SUSPICION_NANOS, nowNanos);
    }

    /** Returns whether the host has been silent for marginNanos plus twice its latency. */
    boolean isUnanswered(long marginNanos, long nowNanos) {
      return phase != Phase.ANSWERING
          && nowNanos - unansweredSinceNanos
              >= Math.min(MAX_SUSPICION_NANOS, marginNanos + 2 * peakLatencyNanos);
    }
  }

  private final Map<Integer, HostState> states = new HashMap<>();
  private long lastTickNanos;
  private long lastSweepNanos;
  private long lastSuspectSweepNanos;
  private long lastStatisticsNanos;
  private boolean isolated;
  private int suspectCount;

  /** An exponentially decaying count of the hosts that answered after a long silence. */
  private double lateAnswerCount;

  ProbeTracker(long nowNanos) {
    lastTickNanos = nowNanos;
    lastSweepNanos = nowNanos;
    lastSuspectSweepNanos = nowNanos;
    lastStatisticsNanos = nowNanos;
  }

  /** Returns the due actions. A change is returned by every tick until hosts reflects it. */
  Actions handleTick(List<HostRecord> hosts, long nowNanos) {
    boolean paused = nowNanos - lastTickNanos > PAUSE_NANOS;
    lateAnswerCount *= Math.exp((lastTickNanos - nowNanos) / LATE_ANSWER_DECAY_NANOS);
    lastTickNanos = nowNanos;
    if (paused) {
      discardSilence(nowNanos);
    }
    boolean sweep = assessSilence(hosts, nowNanos);
    boolean statisticsDue = nowNanos - lastStatisticsNanos >= STATISTICS_INTERVAL_NANOS;
    if (statisticsDue) {
      lastStatisticsNanos = nowNanos;
      // Forgets the hosts whose records have expired.
      states
          .keySet()
          .retainAll(
              hosts.stream().map(host -> host.getStatus().getHostId()).collect(Collectors.toSet()));
    }
    var actions = new Actions(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (HostRecord host : hosts) {
      HostStatus status = host.getStatus();
      if (status.getRemoved()) {
        states.remove(status.getHostId());
        continue;
      }
      HostState state = getState(status.getHostId(), nowNanos);
      if (state.phase == Phase.ANSWERING) {
        addObservedChange(host, state, statisticsDue, actions.changes());
      } else if (!status.getOnline()) {
        // A confirmation counts once: another observer may mark the host online again.
        state.phase = Phase.UNANSWERED;
      } else if (state.isSuspect(nowNanos)) {
        advanceSuspect(status.getHostId(), state, nowNanos, actions);
      }
      boolean scheduled =
          !state.awaitingProbe
              && (nowNanos - state.nextProbeNanos >= 0 || (sweep && status.getOnline()));
      // Repeated probes keep a host online that dropped requests for less than the confirmation
      // time.
      boolean repeated =
          (state.phase == Phase.CONFIRMING || state.phase == Phase.CONFIRMED_SILENT)
              && nowNanos - state.probeSentNanos >= MIN_SUSPICION_NANOS;
      if (scheduled || repeated) {
        startProbe(status.getHostId(), state, nowNanos);
        actions.probes().add(host);
      }
    }
    return actions;
  }

  /** Records the end of the probe sent at sentNanos; result is null when it failed. */
  void handleProbeResult(int hostId, @Nullable ProbeResult result, long sentNanos, long nowNanos) {
    HostState state = getState(hostId, nowNanos);
    if (sentNanos == state.probeSentNanos) {
      state.awaitingProbe = false;
    }
    if (result != null) {
      long silenceNanos = nowNanos - state.unansweredSinceNanos;
      if (state.phase != Phase.ANSWERING
          && silenceNanos >= LATE_ANSWER_NANOS
          && silenceNanos < EXTENDED_SILENCE_NANOS) {
        lateAnswerCount++;
      }
      state.recordLatency(nowNanos - sentNanos);
      state.lastResult = result;
      state.phase = Phase.ANSWERING;
      state.awaitingProbe = false;
    }
  }

  /** Records the second observer's answer about the suspects of the tick at sentNanos. */
  void handleConfirmation(
      List<Integer> suspectHostIds, Set<Integer> silentHostIds, long sentNanos) {
    for (int hostId : suspectHostIds) {
      HostState state = states.get(hostId);
      if (state != null
          && state.phase == Phase.CONFIRMING
          && state.confirmationSentNanos == sentNanos) {
        state.phase = silentHostIds.contains(hostId) ? Phase.CONFIRMED_SILENT : Phase.UNANSWERED;
        if (state.phase == Phase.UNANSWERED) {
          state.unansweredSinceNanos = lastTickNanos;
        }
      }
    }
  }

  /** Probes the hosts at the next tick, because transfers to them failed. */
  void expediteProbes(List<Integer> hostIds) {
    for (int hostId : hostIds) {
      HostState state = states.get(hostId);
      if (state != null) {
        state.nextProbeNanos = state.probeSentNanos + MIN_SUSPICION_NANOS;
      }
    }
  }

  /** Returns whether the last tick reached too few hosts to report failures. */
  boolean isIsolated() {
    return isolated;
  }

  /** Updates {@link #isolated}, and returns whether to probe every online host now. */
  private boolean assessSilence(List<HostRecord> hosts, long nowNanos) {
    int onlineCount = 0;
    suspectCount = 0;
    int newSuspectCount = 0;
    int newDelayedCount = 0;
    for (HostRecord host : hosts) {
      if (host.getStatus().getOnline() && !host.getStatus().getRemoved()) {
        HostState state = getState(host.getStatus().getHostId(), nowNanos);
        onlineCount++;
        int newCount = state.unansweredSinceNanos - lastSweepNanos > 0 ? 1 : 0;
        if (state.isSuspect(nowNanos)) {
          suspectCount++;
          newSuspectCount += newCount;
        }
        if (state.isUnanswered(MIN_PROBE_DELAY_NANOS, nowNanos)) {
          newDelayedCount += newCount;
        }
      }
    }
    boolean wasIsolated = isolated;
    isolated = onlineCount - suspectCount < MIN_REACHABLE_FRACTION * onlineCount;
    if (wasIsolated && !isolated) {
      discardSilence(nowNanos);
    }
    // A sweep for probes that were only delayed must not postpone the sweep for an outage.
    boolean suspectSweep =
        newSuspectCount >= SWEEP_SUSPECT_COUNT
            && nowNanos - lastSuspectSweepNanos >= PROBE_INTERVAL_NANOS;
    if (suspectSweep) {
      lastSuspectSweepNanos = nowNanos;
    }
    boolean sweep =
        suspectSweep
            || (newDelayedCount
                    >= Math.max(SWEEP_SUSPECT_COUNT, SWEEP_DELAYED_FRACTION * onlineCount)
                && nowNanos - lastSweepNanos >= PROBE_INTERVAL_NANOS);
    if (sweep) {
      lastSweepNanos = nowNanos;
    }
    return sweep;
  }

  /** Silence observed while this node was paused or isolated is no evidence about the hosts. */
  private void discardSilence(long nowNanos) {
    for (HostState state : states.values()) {
      if (state.phase != Phase.ANSWERING) {
        state.phase = Phase.UNANSWERED;
        state.unansweredSinceNanos = nowNanos;
      }
    }
  }

  private void advanceSuspect(int hostId, HostState state, long nowNanos, Actions actions) {
    if (isolated) {
      return;
    }
    if (state.phase == Phase.UNANSWERED) {
      state.phase = Phase.CONFIRMING;
      state.confirmationSentNanos = nowNanos;
      actions.suspectHostIds().add(hostId);
    } else if (state.phase == Phase.CONFIRMED_SILENT
        // A refused connection is confirmed at once; the delay lets a sweep reveal isolation first.
        && nowNanos - state.confirmationSentNanos >= 3 * MIN_SUSPICION_NANOS
        // Late answers from a comparable number of hosts indicate overload rather than an outage.
        && (suspectCount > SUSPECTS_PER_LATE_ANSWER * lateAnswerCount
            || nowNanos - state.unansweredSinceNanos >= EXTENDED_SILENCE_NANOS)) {
      actions.changes().add(HostChange.newBuilder().setHostId(hostId).setOnline(false).build());
    }
  }

  private static void addObservedChange(
      HostRecord host, HostState state, boolean statisticsDue, List<HostChange> changes) {
    ProbeResult result = state.lastResult;
    if (result == null) {
      return;
    }
    HostStatus status = host.getStatus();
    // An untrusted host must not attract pieces by reporting more than its registered capacity.
    long freeBytes = Math.max(0, Math.min(result.freeBytes(), host.getCapacityBytes()));
    int latencyMs = (int) NANOSECONDS.toMillis(state.getMedianLatencyNanos());
    boolean statusChanged =
        !status.getOnline()
            || status.getBootId() != result.bootId()
            || status.getFull() != result.full();
    boolean statisticsChanged =
        Math.abs(freeBytes - host.getFreeBytes()) > host.getCapacityBytes() / 100
            || Math.abs(latencyMs - host.getProbeLatencyMs()) > 50 + host.getProbeLatencyMs() / 2;
    if (statusChanged || (statisticsDue && statisticsChanged)) {
      changes.add(
          HostChange.newBuilder()
              .setHostId(status.getHostId())
              .setOnline(true)
              .setBootId(result.bootId())
              .setFull(result.full())
              .setFreeBytes(freeBytes)
              .setProbeLatencyMs(latencyMs)
              .build());
    }
  }

  private static void startProbe(int hostId, HostState state, long nowNanos) {
    if (state.phase == Phase.ANSWERING) {
      state.phase = Phase.UNANSWERED;
      state.unansweredSinceNanos = nowNanos;
    }
    state.awaitingProbe = true;
    state.probeSentNanos = nowNanos;
    long intervalNanos =
        nowNanos - state.unansweredSinceNanos > LONG_SILENCE_NANOS
            ? LONG_SILENCE_PROBE_INTERVAL_NANOS
            : PROBE_INTERVAL_NANOS;
    // A fixed offset per host spreads probes evenly, so every tick samples the whole cluster.
    state.nextProbeNanos =
        nowNanos + intervalNanos - Math.floorMod(nowNanos + hostId * 0x9E3779B1L, intervalNanos);
  }

  private HostState getState(int hostId, long nowNanos) {
    HostState state = states.get(hostId);
    if (state == null) {
      state = new HostState();
      state.nextProbeNanos = nowNanos;
      states.put(hostId, state);
    }
    return state;
  }
}
