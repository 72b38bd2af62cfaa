package io.wimbrel.metadata.maintenance.audit;

import io.wimbrel.metadata.maintenance.context.PieceLocation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's evidence about a host, from a failed audit until it is cleared. Not thread-safe. */
final class AuditIncident {
  /** A quarantine whose cause is not known to have ended lasts this long after the last failure. */
  static final Duration QUARANTINE_DURATION = Duration.ofHours(1);

  /** Their 63 samples miss a 10% loss with probability 0.13%. */
  private static final int CLEAN_VISITS_PER_FAILURE = 7;

  /** Their 630 samples miss a 1% loss with probability 0.18%. */
  private static final int MAX_CLEAN_VISITS = 70;

  private static final int QUARANTINE_BAD_COUNT = 4;
  private static final double QUARANTINE_BAD_FRACTION = 0.01;

  private long answeredCount;
  private long badCount;
  private long cleanVisitCount;
  private long lastFailureNanos;
  private boolean failureObserved;
  private boolean lossExplained;

  /** The last bad piece, until it verifies or a listing explains it. */
  private @Nullable PieceLocation failedPiece;

  AuditIncident(long nowNanos) {
    lastFailureNanos = nowNanos;
  }

  void recordVisit(AuditVisit visit, long nowNanos) {
    if (visit.failedPieceValid()) {
      failedPiece = null;
    }
    recordSamples(visit.answeredCount(), visit.badPieces(), nowNanos);
    if (visit.isClean()) {
      cleanVisitCount++;
    } else {
      recordFailure(nowNanos);
    }
  }

  void recordSamples(int newAnsweredCount, List<PieceLocation> badPieces, long nowNanos) {
    answeredCount += newAnsweredCount;
    badCount += badPieces.size();
    if (!badPieces.isEmpty()) {
      failedPiece = badPieces.getLast();
      recordFailure(nowNanos);
    }
  }

  private void recordFailure(long nowNanos) {
    cleanVisitCount = 0;
    lastFailureNanos = nowNanos;
    failureObserved = true;
  }

  /**
   * Discards the bad samples, because the host's listing has made health exact. Only the first call
   * has an effect, so that a host cannot avoid quarantine by listing one loss at a time.
   */
  void recordListedLoss() {
    if (!lossExplained) {
      lossExplained = true;
      answeredCount = 0;
      badCount = 0;
      failedPiece = null;
    }
  }

  boolean requiresQuarantine() {
    return badCount >= Math.max(QUARANTINE_BAD_COUNT, QUARANTINE_BAD_FRACTION * answeredCount);
  }

  boolean isSampleClean() {
    return countRemainingVisits() <= 0;
  }

  /** Returns the last bad piece if the next visit should read it again. */
  @Nullable PieceLocation findPieceToRecheck() {
    return countRemainingVisits() <= 1 ? failedPiece : null;
  }

  boolean hasUnexplainedFailure() {
    return failedPiece != null;
  }

  /** Each bad piece requires more consecutive clean visits. */
  private long countRemainingVisits() {
    return Math.clamp(
            CLEAN_VISITS_PER_FAILURE * badCount, CLEAN_VISITS_PER_FAILURE, MAX_CLEAN_VISITS)
        - cleanVisitCount;
  }

  boolean hasObservedFailure() {
    return failureObserved;
  }

  boolean hasQuarantineExpired(long nowNanos) {
    return nowNanos - lastFailureNanos >= QUARANTINE_DURATION.toNanos();
  }
}
