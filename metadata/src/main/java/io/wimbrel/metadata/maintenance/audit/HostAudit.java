package io.wimbrel.metadata.maintenance.audit;

import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostRegistry;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's audit state of one host. No state change of the host resets it, so a host that
 * restarts or goes offline postpones nothing. Performs no I/O. Not thread-safe.
 */
public final class HostAudit {
  /** Any two minutes hold 18 samples of a host, which miss a 30% loss with probability 0.16%. */
  public static final Duration ROUND_DURATION = Duration.ofSeconds(54);

  /** Limits the check of a suspect host to 1.2 Mbit/s and 2.25 reads/s, summed over all nodes. */
  static final Duration SUSPECT_INTERVAL = Duration.ofSeconds(4);

  /** Consecutive visits with an unanswered read that count as a failed audit. */
  private static final int FAILED_UNANSWERED_COUNT = 3;

  private static final int QUARANTINE_UNANSWERED_COUNT = 5;

  /** What a visit requires of the host's record. */
  public enum Outcome {
    NO_CHANGE,
    FAILED,
    QUARANTINED
  }

  private long visitStartNanos;
  private long unauditedNanos;
  private int unansweredCount;
  private boolean repeatedReadUnanswered;
  private boolean lastVisitBad;
  private boolean sampled;

  /** The host has been offline, restarted or unobserved since its last clean visit began. */
  private boolean returned;

  private boolean visitVerifiesReturn;
  private boolean quarantined;
  private @Nullable HostStatus status;
  private @Nullable PieceLocation unansweredPiece;
  private @Nullable AuditIncident incident;

  /** The first visit is at a random time within one round. */
  public HostAudit(long nowNanos) {
    visitStartNanos = nowNanos - ThreadLocalRandom.current().nextLong(ROUND_DURATION.toNanos());
  }

  /** Makes the host unverified until a visit that begins afterwards is clean. */
  void recordReturn() {
    returned = true;
    visitVerifiesReturn = false;
  }

  /** Follows the host's record, which has held for elapsedNanos. */
  void observeHost(HostRecord host, long nowNanos, long elapsedNanos) {
    quarantined = host.getStatus().getQuarantined();
    unauditedNanos += HostRegistry.isReachable(host) ? elapsedNanos : 0;
    if ((!HostRegistry.isReachable(host) && host.getStatus().getBootId() != 0)
        || (status != null && HostConditions.hasReturnedBetween(status, host.getStatus()))) {
      recordReturn();
    }
    status = host.getStatus();
    if (HostConditions.isSuspect(host) && incident == null) {
      incident = new AuditIncident(nowNanos);
    } else if (!HostConditions.isSuspect(host) && incident != null) {
      incident = null;
      discardUnansweredVisits();
    }
  }

  /** With leading false the node leads no shard, so it has no sample that could verify a return. */
  boolean isDue(boolean leading, long nowNanos) {
    if (unansweredPiece != null) {
      // Even if reads fail at once, a round ends before a quarantine, and shows a fault of this
      // node.
      return nowNanos - visitStartNanos >= AuditVisit.READ_TIMEOUT.toNanos();
    }
    // More samples cannot clear a host that is quarantined for bad pieces and still serves them.
    boolean needsEvidence =
        incident != null
            && !incident.isSampleClean()
            && !(quarantined && lastVisitBad && incident.requiresQuarantine());
    return nowNanos - visitStartNanos
        >= (needsEvidence || (returned && leading && !quarantined)
                ? SUSPECT_INTERVAL
                : ROUND_DURATION)
            .toNanos();
  }

  /**
   * Plans a visit. After an unanswered read it asks for the same piece again, so that silence hides
   * no loss, and at client priority, so that a saturated link is not taken for a fault.
   */
  public AuditVisit.Plan startVisit(
      HostRecord host, List<PieceLocation> samples, boolean leading, long nowNanos) {
    visitStartNanos = nowNanos;
    visitVerifiesReturn = leading;
    sampled |= !samples.isEmpty();
    PieceLocation failedPiece = incident == null ? null : incident.findPieceToRecheck();
    return new AuditVisit.Plan(
        Stream.concat(
                Stream.ofNullable(unansweredPiece).map(piece -> piece.withHost(host)),
                samples.stream())
            .toList(),
        unansweredPiece == null ? Priority.MAINTENANCE : Priority.CLIENT,
        unansweredCount >= FAILED_UNANSWERED_COUNT,
        failedPiece == null ? null : failedPiece.withHost(host));
  }

  public Outcome finishVisit(AuditVisit visit, long nowNanos) {
    repeatedReadUnanswered = unansweredPiece != null && !visit.unansweredPieces().isEmpty();
    unansweredPiece =
        visit.unansweredPieces().isEmpty() ? null : visit.unansweredPieces().getFirst();
    unansweredCount = unansweredPiece == null || visit.probeFailed() ? 0 : unansweredCount + 1;
    lastVisitBad = !visit.badPieces().isEmpty();
    if (incident != null) {
      incident.recordVisit(visit, nowNanos);
    }
    if (visit.isClean()) {
      unauditedNanos = 0;
      returned &= !visitVerifiesReturn;
      return Outcome.NO_CHANGE;
    }
    if (unansweredCount >= QUARANTINE_UNANSWERED_COUNT
        || (incident != null && incident.requiresQuarantine())) {
      return Outcome.QUARANTINED;
    }
    return lastVisitBad || unansweredCount >= FAILED_UNANSWERED_COUNT
        ? Outcome.FAILED
        : Outcome.NO_CHANGE;
  }

  /** Adds samples from outside a visit, and returns whether the host must be quarantined. */
  boolean recordSamples(WorstChunkChecks.Samples samples, long nowNanos) {
    if (incident == null) {
      return false;
    }
    incident.recordSamples(samples.answeredCount(), samples.corruptPieces(), nowNanos);
    return !quarantined && !samples.corruptPieces().isEmpty() && incident.requiresQuarantine();
  }

  /** Makes the unanswered visits so far no evidence against the host. */
  void discardUnansweredVisits() {
    unansweredCount = 0;
  }

  void recordListedLoss() {
    if (incident != null) {
      incident.recordListedLoss();
    }
  }

  /** Returns whether this node has no evidence against ending the host's incident. */
  boolean isCleared(long nowNanos) {
    return incident != null
        && incident.isSampleClean()
        && (!quarantined
            || !incident.hasUnexplainedFailure()
            || incident.hasQuarantineExpired(nowNanos));
  }

  /** A node that saw no failure cannot tell whether the cause of a quarantine has ended. */
  boolean mayProposeRelease(long nowNanos) {
    return incident != null
        && (!quarantined
            || incident.hasObservedFailure()
            || incident.hasQuarantineExpired(nowNanos));
  }

  /** Returns how long the host has been online since its last clean visit. */
  long getUnauditedNanos() {
    return unauditedNanos;
  }

  /**
   * Returns whether the host is suspect, has passed no audit since it returned, or has ignored a
   * read at client priority.
   */
  boolean isUnverified() {
    return returned || incident != null || repeatedReadUnanswered;
  }

  boolean awaitsReturnAudit() {
    return returned;
  }

  boolean hasBeenSampled() {
    return sampled;
  }

  boolean hasUnansweredRead() {
    return unansweredPiece != null;
  }
}
