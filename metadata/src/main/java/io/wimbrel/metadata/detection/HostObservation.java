package io.wimbrel.metadata.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wimbrel.transfer.host.HostClient.ProbeResult;
import org.jspecify.annotations.Nullable;

/** One observer's probes of one host, and the thresholds that follow from their latency. */
final class HostObservation {
  /** Exceeds TCP's minimum retransmission timeout of 200 ms. */
  static final long SUSPICION_MARGIN_NANOS = MILLISECONDS.toNanos(250);

  /** Any host stays online through a stall of this length, however high its latency. */
  static final long TOLERATED_STALL_NANOS = MILLISECONDS.toNanos(1500);

  /** Covers the three round trips of a new connection, at up to 0.4 s each. */
  static final long CONFIRMATION_NANOS = MILLISECONDS.toNanos(1200);

  static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  static final long MAX_PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** The silence required during overload, and the time for which a late answer indicates it. */
  static final long EXTENDED_SILENCE_NANOS = SECONDS.toNanos(5);

  private static final long MIN_REQUIRED_SILENCE_NANOS = MILLISECONDS.toNanos(1750);
  private static final long PEER_PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LATE_ANSWER_MARGIN_NANOS = SECONDS.toNanos(1);
  private static final long LATE_ANSWER_RETENTION_NANOS = SECONDS.toNanos(60);
  private static final long STALL_RETENTION_NANOS = SECONDS.toNanos(600);
  private static final long LONG_SILENCE_NANOS = SECONDS.toNanos(600);
  private static final long LONG_SILENCE_PROBE_INTERVAL_NANOS = SECONDS.toNanos(60);

  enum Phase {
    ANSWERING,
    UNANSWERED,
    CONFIRMING,
    CONFIRMED_SILENT
  }

  final int hostId;
  final LatencyWindow latency = new LatencyWindow();
  Phase phase = Phase.ANSWERING;
  long confirmationSentNanos;
  @Nullable ProbeResult lastResult;

  /** Some observer has reached the host since this one started, was paused or was isolated. */
  boolean verified;

  /** The host answers another observer, but not this one. */
  boolean reachedOnlyByPeer;

  private boolean expedited;

  private long nextProbeNanos;
  private long probeSentNanos;
  private long unansweredSinceNanos;
  private @Nullable Long lateAnswerNanos;
  private long lateSilenceNanos;

  /** The last late answer that came while the host was responsive. */
  private @Nullable Long firstLateAnswerNanos;

  /** The longest stall, until no answer has been late for STALL_RETENTION_NANOS. */
  private long longestStallNanos;

  HostObservation(int hostId, long nowNanos) {
    this.hostId = hostId;
    nextProbeNanos = nowNanos;
    confirmationSentNanos = nowNanos - MAX_PROBE_INTERVAL_NANOS;
  }

  boolean isProbeDue(long nowNanos) {
    long elapsedNanos = nowNanos - probeSentNanos;
    if (expedited && elapsedNanos >= MIN_PROBE_INTERVAL_NANOS) {
      return true;
    }
    return switch (phase) {
      case ANSWERING -> nowNanos - nextProbeNanos >= 0;
      case UNANSWERED -> elapsedNanos >= getRepeatIntervalNanos(nowNanos);
      // Repeated probes keep a host online that drops requests for less than the required silence.
      case CONFIRMING, CONFIRMED_SILENT ->
          elapsedNanos >= (reachedOnlyByPeer ? MAX_PROBE_INTERVAL_NANOS : MIN_PROBE_INTERVAL_NANOS);
    };
  }

  private long getRepeatIntervalNanos(long nowNanos) {
    return !verified && getSilenceNanos(nowNanos) > LONG_SILENCE_NANOS
        ? LONG_SILENCE_PROBE_INTERVAL_NANOS
        : MAX_PROBE_INTERVAL_NANOS;
  }

  void recordProbe(long intervalNanos, long nowNanos) {
    expedited = false;
    if (phase == Phase.ANSWERING) {
      restartSilence(nowNanos);
    }
    probeSentNanos = nowNanos;
    // A fixed offset per host spreads probes evenly, so every tick samples the whole cluster.
    nextProbeNanos =
        nowNanos + intervalNanos - Math.floorMod(nowNanos + hostId * 0x9E3779B1L, intervalNanos);
  }

  /** Makes a probe due now or, if one is outstanding, as soon as that is answered. */
  void scheduleProbe(long nowNanos) {
    nextProbeNanos = nowNanos;
  }

  void expediteProbe() {
    expedited = true;
  }

  void recordAnswer(ProbeResult result, long sentNanos, long nowNanos) {

    long silenceNanos = getSilenceNanos(nowNanos);
    if (!hasAnsweredLateSince(nowNanos - STALL_RETENTION_NANOS)) {
      longestStallNanos = 0;
    }
    if (lastResult != null
        && silenceNanos >= latency.getMinimumNanos() + LATE_ANSWER_MARGIN_NANOS
        && silenceNanos < EXTENDED_SILENCE_NANOS) {
      if (isResponsive(nowNanos)) {
        firstLateAnswerNanos = nowNanos;
      }
      lateAnswerNanos = nowNanos;
      lateSilenceNanos = silenceNanos;
    } else if (hasAnsweredLateSince(sentNanos + CONFIRMATION_NANOS)) {
      // Only a stalled host answers several old probes; an absent one or a lossy link drops them.
      longestStallNanos = Math.max(longestStallNanos, lateSilenceNanos);
    }
    if (!verified) {
      latency.expireSamples();
    }
    latency.addSample(sentNanos, nowNanos);
    lastResult = result;
    phase = Phase.ANSWERING;
    verified = true;
    reachedOnlyByPeer = false;
  }

  /** Counts silence from startNanos, which may be in the future, and drops any confirmation. */
  void restartSilence(long startNanos) {
    phase = Phase.UNANSWERED;
    unansweredSinceNanos = startNanos;
  }

  long getSilenceNanos(long nowNanos) {
    return phase == Phase.ANSWERING ? 0 : nowNanos - unansweredSinceNanos;
  }

  boolean isSuspect(long nowNanos) {
    return isDelayed(SUSPICION_MARGIN_NANOS, nowNanos);
  }

  boolean isDelayed(long marginNanos, long nowNanos) {
    return getSilenceNanos(nowNanos) >= latency.getPeakNanos() + marginNanos;
  }

  /** Limits the rate of confirmations that fail at once, or that keep finding the host online. */
  boolean isConfirmationDue(long nowNanos) {
    return phase == Phase.UNANSWERED
        && isSuspect(nowNanos)
        && nowNanos - confirmationSentNanos
            >= (reachedOnlyByPeer ? PEER_PROBE_INTERVAL_NANOS : MIN_PROBE_INTERVAL_NANOS);
  }

  /** Returns whether the silence suffices to mark the host offline, once it is confirmed. */
  boolean isOverdue(long nowNanos) {
    // A new observer knows no latency yet, and connects to every host at once.
    long requiredNanos =
        lastResult == null ? 2 * MIN_REQUIRED_SILENCE_NANOS : longestStallNanos * 3 / 2;
    return isDelayed(Math.max(latency.getPeakNanos(), TOLERATED_STALL_NANOS), nowNanos)
        && getSilenceNanos(nowNanos)
            >= Math.clamp(requiredNanos, MIN_REQUIRED_SILENCE_NANOS, EXTENDED_SILENCE_NANOS);
  }

  /** Returns whether no recent answer came close to being late. */
  boolean isResponsive(long nowNanos) {
    return latency.getMaximumNanos() < LATE_ANSWER_MARGIN_NANOS / 2
        && !hasAnsweredLateSince(nowNanos - LATE_ANSWER_RETENTION_NANOS);
  }

  boolean hasBecomeLateSince(long startNanos) {
    return firstLateAnswerNanos != null && firstLateAnswerNanos - startNanos >= 0;
  }

  boolean hasAnsweredLateSince(long startNanos) {
    return lateAnswerNanos != null && lateAnswerNanos - startNanos >= 0;
  }
}
