package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.COLUMN_DIMENSION;
import static io.wimbrel.codec.ProductMatrix.DATA_PIECES;

import io.wimbrel.codec.PlanSelector.Demand;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plans of the product-matrix code. */
final class SubBlockPlans {
  private SubBlockPlans() {}

  /** Also offers to compute frames of data pieces from the same frames of 18 other pieces. */
  static @Nullable DownloadPlan planRead(
      PieceLayout layout, int start, int end, long availableMask, SourceCosts costs) {
    List<FrameRun> runs = layout.locatePlaintext(start, end);
    var selector = new PlanSelector(layout, availableMask, costs).offerRead(runs, DATA_PIECES);
    long rangeMask = FrameRun.getPieceMask(runs);
    long missingMask = rangeMask & ~availableMask;
    if (missingMask != 0 && missingMask != rangeMask) {
      offerFrameDecoding(selector, runs, missingMask);
    }
    offerFrameDecoding(selector, runs, rangeMask);
    return selector.getBestPlan();
  }

  private static void offerFrameDecoding(
      PlanSelector selector, List<FrameRun> runs, long targetMask) {
    var frames = new BitSet();
    runs.stream()
        .filter(run -> PieceMasks.containsIndex(targetMask, run.pieceIndex()))
        .forEach(run -> frames.set(run.firstFrame(), run.endFrame()));
    List<Demand> direct =
        runs.stream()
            .filter(run -> !PieceMasks.containsIndex(targetMask, run.pieceIndex()))
            .map(Demand::new)
            .toList();
    selector.offerDecoding(
        new Demand(frames, ~targetMask, COLUMN_DIMENSION), direct, targetMask, _ -> true);
  }

  /** Also offers to build the targets, or each sufficient partial repair, from contributions. */
  static @Nullable DownloadPlan planRepair(
      SubBlockLayout layout, RepairGoal goal, long availableMask, SourceCosts costs) {
    var selector =
        new PlanSelector(layout, availableMask, costs)
            .offerRepair(goal.targetMask(), ~0L, DATA_PIECES);
    if (goal.partialIndexes().isEmpty()) {
      offerContributions(selector, layout, goal.targetMask());
    }
    long targetMask = 0;
    for (int targetIndex : goal.partialIndexes()) {
      targetMask |= 1L << targetIndex;
      if (Long.bitCount(targetMask) >= goal.minPartialCount()) {
        offerContributions(selector, layout, targetMask);
      }
    }
    return selector.getBestPlan();
  }

  private static void offerContributions(
      PlanSelector selector, SubBlockLayout layout, long targetMask) {
    int sourceCount = RepairSystem.getSourceCount(Long.bitCount(targetMask));
    if (targetMask == 0 || sourceCount <= DATA_PIECES) {
      return;
    }
    var frames = new BitSet();
    for (int targetIndex : PieceMasks.toIndexes(targetMask)) {
      FrameRun run = layout.locateContribution(0, targetIndex);
      frames.set(run.firstFrame(), run.endFrame());
    }
    // The check of the rebuilt pieces needs one header. Computed frames arrive with one.
    boolean computed = layout.getComputedMask(frames) != 0;
    selector.offerDecoding(
        new Demand(frames, ~targetMask, sourceCount),
        computed ? List.of() : List.of(new Demand(new FrameRun(0, 0, 1).toFrames(), ~0L, 1)),
        targetMask,
        sourceMask -> new RepairSystem(sourceMask, targetMask).isSolvable());
  }
}
