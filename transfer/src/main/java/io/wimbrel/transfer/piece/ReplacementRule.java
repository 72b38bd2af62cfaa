package io.wimbrel.transfer.piece;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a request of one operation is overdue: when its remaining time exceeds the <em>hedge
 * delay</em>, a few times what another host would need. Its progress shows the remaining time, or
 * before any progress a repeated survey; see journal/request-replacement.md.
 */
final class ReplacementRule {
  /** No request is expected to take more than this multiple of what other hosts take. */
  private static final int MAX_EXPECTED_SLOWDOWN = 4;

  /** A request of this many hedge delays is hedged even without budget. */
  private static final int UNBUDGETED_HEDGE_FACTOR = 4;

  /** A request has not started until this fraction has arrived; keepalive bytes are far fewer. */
  private static final int STARTED_DIVISOR = 16;

  /** A prediction may be wrong by this factor before the survey is repeated. */
  private static final int PREDICTION_TOLERANCE = 2;

  private static final long MIN_SURVEY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final TransferPolicy policy;
  private final HostSurvey survey;
  private final HedgeBudget budget;
  private final LongList predictionsNanos = new LongArrayList();

  /** The median duration of the operation's requests; 0 until half have succeeded. */
  private long medianNanos;

  /** The median prediction of the candidates; 0 if they are too few, and -1 until it is needed. */
  private long medianPredictionNanos = -1;

  ReplacementRule(TransferPolicy policy, HostSurvey survey, HedgeBudget budget) {
    this.policy = policy;
    this.survey = survey;
    this.budget = budget;
  }

  void recordRequest(PieceRequest request) {
    predictionsNanos.add(request.prediction.nanos());
    medianPredictionNanos = -1;
  }

  /** Records the duration of the median request. Returns false if it was already known. */
  boolean recordMedian(long durationNanos) {
    boolean first = medianNanos == 0;
    medianNanos = first ? Math.max(1, durationNanos) : medianNanos;
    return first;
  }

  long getHedgeDelayNanos(PieceRequest request, long nowNanos) {
    long expectedNanos = policy.computeExpectedNanos(request, medianNanos, nowNanos);
    return policy.computeHedgeDelayNanos(
        limitExpectedNanos(expectedNanos, request, nowNanos),
        medianNanos > 0 || request.hasReport());
  }

  /** Returns how long until a new report could show that request waits in a long queue. */
  long getSurveyDelayNanos(PieceRequest request, int transferredBytes, long nowNanos) {
    if (!request.hasReport() || isStarted(request, transferredBytes)) {
      return Long.MAX_VALUE;
    }
    long ageNanos = nowNanos - request.startNanos;
    return Math.max(
        PREDICTION_TOLERANCE * request.prediction.nanos() - ageNanos,
        Math.max(MIN_SURVEY_INTERVAL_NANOS, ageNanos / 2) - survey.getAgeNanos(nowNanos));
  }

  /** Applies the rule, and sets request.queued to whether its host's report was the evidence. */
  boolean isOverdue(PieceRequest request, long delayNanos, int transferredBytes, long nowNanos) {
    if (!request.host.isOnline()) {
      request.queued = false;
      return true;
    }
    long ageNanos = nowNanos - request.startNanos;
    if (!isStarted(request, transferredBytes) && survey.hasAnsweredAgain(request.host)) {
      long backlogNanos = survey.predictRequest(request.host, 1, nowNanos).backlogNanos();
      request.queued = backlogNanos >= ageNanos;
      if (request.queued) {
        // Such a request is withdrawn, so it needs no budget.
        return backlogNanos
            >= Math.max(delayNanos, policy.hedgeFactor() * survey.getMedianNanos(nowNanos));
      }
    }
    // A host may take all bytes of a write and never confirm it, or trickle the last bytes.
    double remainingNanos =
        Math.clamp(
            (double) ageNanos
                * (request.byteCount - transferredBytes)
                / Math.max(1, transferredBytes),
            ageNanos / (UNBUDGETED_HEDGE_FACTOR + 1.0),
            (double) ageNanos);
    boolean overdue =
        remainingNanos >= delayNanos
            && (ageNanos / UNBUDGETED_HEDGE_FACTOR >= delayNanos
                || budget.trySpendBytes(request.byteCount));
    request.queued &= !overdue;
    return overdue;
  }

  private static boolean isStarted(PieceRequest request, int transferredBytes) {
    return transferredBytes >= request.byteCount / STARTED_DIVISOR;
  }

  /**
   * A host controls the prediction for itself, through its load report, its probe latency and its
   * earlier delays. So values that no single host controls bound it, if there are any.
   */
  private long limitExpectedNanos(long expectedNanos, PieceRequest request, long nowNanos) {
    long referenceNanos = Math.max(medianNanos, request.getFleetTypicalNanos());
    if (expectedNanos > MAX_EXPECTED_SLOWDOWN * referenceNanos) {
      referenceNanos = Math.max(referenceNanos, getMedianPredictionNanos(nowNanos));
    }
    return referenceNanos == 0
        ? expectedNanos
        : Math.min(expectedNanos, MAX_EXPECTED_SLOWDOWN * referenceNanos);
  }

  private long getMedianPredictionNanos(long nowNanos) {
    if (medianPredictionNanos < 0) {
      medianPredictionNanos = survey.getMedianNanos(nowNanos);
      if (predictionsNanos.size() >= HostSurvey.MIN_SAMPLE_COUNT) {
        predictionsNanos.unstableSort(null);
        medianPredictionNanos =
            Math.max(medianPredictionNanos, predictionsNanos.getLong(predictionsNanos.size() / 2));
      }
    }
    return medianPredictionNanos;
  }
}
