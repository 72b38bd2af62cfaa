package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.maintenance.PieceChecker.Verdict;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The result of one batch of audit reads from a host.
 *
 * @param badPieces recorded pieces that failed, and are now marked unreadable
 * @param unansweredPieces in the order of the plan
 * @param failedPieceValid whether the plan's failedPiece verified
 * @param probeFailed this node cannot reach the host at all, which may be a fault of this node
 */
record AuditVisit(
    int answeredCount,
    List<PieceLocation> badPieces,
    List<PieceLocation> unansweredPieces,
    boolean failedPieceValid,
    boolean probeFailed) {
  static final Duration TIMEOUT = Duration.ofSeconds(25);

  /**
   * The reads of a visit.
   *
   * @param finalAttempt the first sample is bad if it is unanswered while another is answered
   * @param failedPiece a piece that failed earlier, to be read whole
   */
  record Plan(
      List<PieceLocation> samples,
      Priority priority,
      boolean finalAttempt,
      @Nullable PieceLocation failedPiece) {}

  /** Reads the pieces and marks the bad ones. It waits for the host for at most TIMEOUT. */
  static AuditVisit runVisit(MaintenanceContext context, Plan plan) {
    PieceChecker checker = context.checker();
    var deadline = HostDeadline.startTimer(TIMEOUT);
    // Only a visit that repeats an unanswered read has client priority.
    CompletableFuture<?> probe =
        plan.priority.isClient()
            ? context.probeClient().probeHost(plan.samples.getFirst().host(), TIMEOUT)
            : CompletableFuture.completedFuture(true);
    List<Verdict> verdicts =
        PieceChecker.awaitVerdicts(
            plan.samples, piece -> checker.checkRandomFrame(piece, plan.priority, deadline));
    int answeredCount = verdicts.size() - Collections.frequency(verdicts, Verdict.UNKNOWN);
    List<PieceLocation> badPieces = new ArrayList<>();
    List<PieceLocation> unansweredPieces = new ArrayList<>();
    for (int i = 0; i < verdicts.size(); i++) {
      PieceLocation piece = plan.samples.get(i);
      boolean answerRequired = i == 0 && plan.finalAttempt && answeredCount > 0;
      if (verdicts.get(i) == Verdict.UNKNOWN && !answerRequired) {
        unansweredPieces.add(piece);
      } else if (verdicts.get(i) != Verdict.VALID && piece.isStillRecorded()) {
        PieceChecker.commitReports(piece.shard(), List.of(piece.toReport(false)));
        badPieces.add(piece);
      }
    }
    boolean failedPieceValid =
        plan.failedPiece != null
            && Rpcs.await(checker.checkWholePiece(plan.failedPiece, deadline)) == Verdict.VALID;
    boolean probeFailed = answeredCount == 0 && !isAnswered(probe, deadline);
    return new AuditVisit(
        answeredCount, badPieces, unansweredPieces, failedPieceValid, probeFailed);
  }

  private static boolean isAnswered(CompletableFuture<?> probe, HostDeadline deadline) {
    try {
      deadline.awaitResponse(probe);
      return true;
    } catch (HostException _) {
      return false;
    }
  }

  boolean isClean() {
    return badPieces.isEmpty() && unansweredPieces.isEmpty();
  }
}
