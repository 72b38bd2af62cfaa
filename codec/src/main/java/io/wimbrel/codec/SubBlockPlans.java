package io.wimbrel.codec;

import io.wimbrel.codec.PlanSelector.Demand;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The plans of the product-matrix code. Frame 0 of its pieces is the header, and the other frames
 * form 9 equal sub-blocks, of which sub-block s is the piece's contribution to spare piece 40 + s.
 */
final class SubBlockPlans {
  /** Tests whether the contributions of sourceMask determine the pieces of targetMask. */
  interface Solvability {
    boolean isSolvable(long sourceMask, long targetMask);
  }

  private static final int DATA_PIECES = 10;
  private static final int SUB_BLOCK_COUNT = DATA_PIECES - 1;
  private static final int FIRST_SPARE_INDEX = 40;

  /** The sources of one piece or frame. Each further piece of a repair needs one less. */
  private static final int MAX_SOURCE_COUNT = 2 * SUB_BLOCK_COUNT;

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
        new Demand(frames, ~targetMask, MAX_SOURCE_COUNT), direct, targetMask, _ -> true);
  }

  /** Also offers to build each sufficient number of spare pieces from stored sub-blocks. */
  static @Nullable DownloadPlan planRepair(
      PieceLayout layout,
      RepairGoal goal,
      long availableMask,
      SourceCosts costs,
      Solvability solvability) {
    var selector =
        new PlanSelector(layout, availableMask, costs)
            .offerRepair(goal.targetMask(), ~0L, DATA_PIECES);
    int subBlockFrames = (layout.getFrameCount() - 1) / SUB_BLOCK_COUNT;
    List<Demand> header = List.of(new Demand(new FrameRun(0, 0, 1).toFrames(), ~0L, 1));
    var frames = new BitSet();
    long spareMask = 0;
    for (int count = 1; count < SUB_BLOCK_COUNT && count <= goal.spareIndexes().size(); count++) {
      int spareIndex = goal.spareIndexes().get(count - 1);
      int firstFrame = 1 + (spareIndex - FIRST_SPARE_INDEX) * subBlockFrames;
      frames.set(firstFrame, firstFrame + subBlockFrames);
      spareMask |= 1L << spareIndex;
      if (count >= goal.minSpareCount()) {
        long targetMask = spareMask;
        selector.offerDecoding(
            new Demand(frames, ~targetMask, MAX_SOURCE_COUNT + 1 - count),
            header,
            targetMask,
            sourceMask -> solvability.isSolvable(sourceMask, targetMask));
      }
    }
    return selector.getBestPlan();
  }
}
