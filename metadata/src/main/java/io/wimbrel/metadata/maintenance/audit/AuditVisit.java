package io.wimbrel.metadata.maintenance.audit;

import com.google.common.collect.Iterables;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of one batch of audit reads from a host.
 *
 * @param badPieces recorded pieces that failed, and are now marked unreadable
 * @param unansweredPieces in the order of the plan
 * @param failedPieceValid whether the plan's failedPiece verified
 * @param probeFailed this node cannot reach the host at all, which may be a fault of this node
 */
public record AuditVisit(
    int answeredCount,
    List<PieceLocation> badPieces,
    List<PieceLocation> unansweredPieces,
    boolean failedPieceValid,
    boolean probeFailed) {
  /** Admits a frame of 64 KiB for each of five nodes at 0.11 Mbit/s. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(25);

  /** One in this many samples of a suspect host is a contribution. */
  private static final int CONTRIBUTION_INTERVAL = 3;

  /**
   * The reads of a visit.
   *
   * @param finalAttempt the first sample is bad if it is unanswered while another is answered
   * @param failedPiece a piece that failed earlier, to be read whole
   */
  public record Plan(
      List<PieceLocation> samples,
      Priority priority,
      boolean finalAttempt,
      @Nullable PieceLocation failedPiece) {
    /**
     * A host can forge what it computes and still serve its stored bytes. Computing reads a whole
     * piece from its disk, so only a suspect host is asked, and never in a repeated visit.
     */
    private boolean readsContribution(PieceLocation piece, int answeredCount) {
      return answeredCount % CONTRIBUTION_INTERVAL == 1
          && HostConditions.isSuspect(piece.host())
          && !priority.isClient();
    }
  }

  /**
   * Reads the pieces one after another, each with its own timeout, so that a slow link passes, and
   * marks the bad ones. It ends at an unanswered read, and after READ_TIMEOUT if a piece was bad.
   */
  public static AuditVisit runVisit(
      MaintenanceContext context, Plan plan, LongSupplier clockNanos) {
    PieceChecker checker = context.checker();
    Supplier<HostDeadline> timers = () -> HostDeadline.startTimer(READ_TIMEOUT, clockNanos);
    HostDeadline firstDeadline = timers.get();
    // Only a visit that repeats an unanswered read has client priority.
    CompletableFuture<?> probe =
        plan.priority.isClient()
            ? context.probeClient().probeHost(plan.samples.getFirst().host(), READ_TIMEOUT)
            : CompletableFuture.completedFuture(true);
    int answeredCount = 0;
    List<PieceLocation> badPieces = new ArrayList<>();
    List<PieceLocation> unansweredPieces = new ArrayList<>();
    // The first read of a final attempt runs beside the others, which show whether the host
    // answers.
    CompletableFuture<Verdict> finalRead =
        plan.finalAttempt
            ? checker.checkRandomFrame(plan.samples.getFirst(), plan.priority, firstDeadline)
            : null;
    for (PieceLocation piece : Iterables.skip(plan.samples, finalRead == null ? 0 : 1)) {
      Verdict verdict =
          Rpcs.await(
              plan.readsContribution(piece, answeredCount)
                  ? checker.checkRandomContribution(piece, plan.priority, timers.get())
                  : checker.checkRandomFrame(piece, plan.priority, timers.get()));
      if (verdict == Verdict.UNKNOWN) {
        unansweredPieces.add(piece);
        break;
      }
      answeredCount += verdict == Verdict.INVALID_KEY ? 0 : 1;
      if (verdict.isBad()) {
        markPiece(piece, badPieces);
      }
      if (!badPieces.isEmpty() && firstDeadline.hasExpired()) {
        break;
      }
    }
    if (finalRead != null) {
      Verdict verdict = Rpcs.await(finalRead);
      answeredCount += verdict == Verdict.UNKNOWN ? 0 : 1;
      if (answeredCount == 0) {
        unansweredPieces.addFirst(plan.samples.getFirst());
      } else if (verdict != Verdict.VALID) {
        markPiece(plan.samples.getFirst(), badPieces);
      }
    }
    boolean failedPieceValid =
        plan.failedPiece != null
            && unansweredPieces.isEmpty()
            && Rpcs.await(checker.checkWholePiece(plan.failedPiece, timers.get())) == Verdict.VALID;
    boolean probeFailed = answeredCount == 0 && !isAnswered(probe, firstDeadline);
    return new AuditVisit(
        answeredCount, badPieces, unansweredPieces, failedPieceValid, probeFailed);
  }

  private static void markPiece(PieceLocation piece, List<PieceLocation> badPieces) {
    if (piece.isStillRecorded()) {
      PieceChecker.commitReports(piece.shard(), List.of(piece.toReport(false)));
      badPieces.add(piece);
    }
  }

  private static boolean isAnswered(CompletableFuture<?> probe, HostDeadline deadline) {
    try {
      deadline.awaitResponse(probe);
      return true;
    } catch (HostException _) {
      return false;
    }
  }

  public boolean isClean() {
    return badPieces.isEmpty() && unansweredPieces.isEmpty();
  }
}
