package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.COLUMN_DIMENSION;
import static io.wimbrel.codec.ProductMatrix.DATA_PIECES;
import static io.wimbrel.codec.ProductMatrix.FIRST_SPARE_INDEX;
import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;

import io.wimbrel.codec.PlanSelector.Demand;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The plans of the product-matrix code. Frame 0 of its pieces is the header, and the other frames
 * form 9 equal sub-blocks, of which sub-block s is the piece's contribution to spare piece 40 + s.
 */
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

  /** Also offers to build each sufficient number of spare pieces from stored sub-blocks. */
  static @Nullable DownloadPlan planRepair(
      PieceLayout layout, RepairGoal goal, long availableMask, SourceCosts costs) {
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
            new Demand(frames, ~targetMask, RepairSystem.getSourceCount(count)),
            header,
            targetMask,
            sourceMask -> new RepairSystem(sourceMask, targetMask).isSolvable());
      }
    }
    return selector.getBestPlan();
  }
}
