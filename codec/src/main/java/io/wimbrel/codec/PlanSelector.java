package io.wimbrel.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Gives each plan that a code offers its cheapest sources, and keeps the cheapest plan. */
final class PlanSelector {
  /** Any sourceCount pieces of candidateMask must each supply frames. */
  record Demand(BitSet frames, long candidateMask, int sourceCount) {
    Demand(FrameRun run) {
      this(run.toFrames(), 1L << run.pieceIndex(), 1);
    }
  }

  private final PieceLayout layout;
  private final long availableMask;
  private final SourceCosts costs;
  private @Nullable DownloadPlan bestPlan;
  private double bestCost = Double.POSITIVE_INFINITY;

  PlanSelector(PieceLayout layout, long availableMask, SourceCosts costs) {
    this.layout = layout;
    this.availableMask = availableMask;
    this.costs = costs;
  }

  /** Returns the cheapest plan, or the first of several; null if no plan had enough sources. */
  @Nullable DownloadPlan getBestPlan() {
    return bestPlan;
  }

  /** Offers to read directRuns, or to compute the pieces that they lack from whole pieces. */
  PlanSelector offerRead(List<FrameRun> directRuns, int dataPieces) {
    offerRuns(directRuns, 0);
    offerWholePieces(dataPieces, FrameRun.getPieceMask(directRuns), false);
    return this;
  }

  /** Offers to copy the targets, if all are in copyableMask, or to build them from whole pieces. */
  PlanSelector offerRepair(long targetMask, long copyableMask, int dataPieces) {
    if ((targetMask & ~(copyableMask & availableMask)) == 0
        && Long.bitCount(targetMask) < dataPieces) {
      List<FrameRun> runs = new ArrayList<>();
      for (int index : PieceMasks.toIndexes(targetMask)) {
        runs.add(layout.getWholeRun(index));
      }
      offerRuns(runs, targetMask);
    }
    offerWholePieces(dataPieces, targetMask, true);
    return this;
  }

  /**
   * Offers to compute targetMask from the sources of decoded, and to read other frames too.
   *
   * @param solvable tests the mask of those sources; if it fails, the most expensive one is
   *     replaced
   */
  void offerDecoding(Demand decoded, List<Demand> others, long targetMask, LongPredicate solvable) {
    var selection = new Selection();
    long sourceMask = selection.addDemand(decoded);
    long otherCandidateMask = decoded.candidateMask() & ~selection.lastSourceMask;
    others.forEach(selection::addDemand);
    if (selection.getCost(true) >= bestCost) {
      return;
    }
    if (solvable.test(sourceMask)) {
      selection.replaceBestPlan(sourceMask, targetMask);
    } else {
      var retried = new Demand(decoded.frames(), otherCandidateMask, decoded.sourceCount());
      offerDecoding(retried, others, targetMask, solvable);
    }
  }

  private void offerRuns(List<FrameRun> runs, long targetMask) {
    if ((FrameRun.getPieceMask(runs) & ~availableMask) != 0) {
      return;
    }
    var selection = new Selection();
    runs.forEach(run -> selection.addDemand(new Demand(run)));
    if (selection.getCost(false) < bestCost) {
      selection.replaceBestPlan(0, targetMask);
    }
  }

  private void offerWholePieces(int dataPieces, long targetMask, boolean buildsSources) {
    var selection = new Selection();
    long sourceMask =
        selection.addDemand(new Demand(layout.getWholeRun(0).toFrames(), ~0L, dataPieces));
    if (selection.getCost(true) < bestCost) {
      selection.replaceBestPlan(sourceMask, buildsSources ? targetMask : targetMask & ~sourceMask);
    }
  }

  /** The sources of one offered plan. */
  private final class Selection {
    private record Choice(List<FrameRun> runs, long pieceMask) {}

    private final List<Choice> choices = new ArrayList<>(2);
    private double costSum;
    private double maxCost;
    private long byteCount;
    private long lastSourceMask;

    /** Chooses the cheapest sources of demand, and returns their mask. */
    long addDemand(Demand demand) {
      int[] candidates = PieceMasks.toIndexes(demand.candidateMask() & availableMask);
      if (candidates.length < demand.sourceCount()) {
        maxCost = Double.POSITIVE_INFINITY;
        return 0;
      }
      double[] sourceCosts = new double[candidates.length];
      for (int position = 0; position < candidates.length; position++) {
        sourceCosts[position] = costs.getSourceCost(candidates[position], demand.frames());
      }
      long pieceMask = 0;
      for (int count = 0; count < demand.sourceCount(); count++) {
        int cheapest = -1;
        for (int position = 0; position < candidates.length; position++) {
          if (!PieceMasks.containsIndex(pieceMask, candidates[position])
              && (cheapest < 0 || sourceCosts[position] < sourceCosts[cheapest])) {
            cheapest = position;
          }
        }
        lastSourceMask = 1L << candidates[cheapest];
        pieceMask |= lastSourceMask;
        costSum += sourceCosts[cheapest];
        maxCost = Math.max(maxCost, sourceCosts[cheapest]);
      }
      byteCount += (long) demand.sourceCount() * layout.countBytes(demand.frames());
      choices.add(new Choice(FrameRun.listRuns(0, demand.frames()), pieceMask));
      return pieceMask;
    }

    double getCost(boolean decodes) {
      return Double.isInfinite(maxCost)
          ? maxCost
          : costs.getPlanCost(costSum, maxCost, byteCount, decodes);
    }

    void replaceBestPlan(long sourceMask, long targetMask) {
      List<FrameRun> runs = new ArrayList<>();
      for (Choice choice : choices) {
        for (int index : PieceMasks.toIndexes(choice.pieceMask())) {
          for (FrameRun run : choice.runs()) {
            runs.add(new FrameRun(index, run.firstFrame(), run.endFrame()));
          }
        }
      }
      bestCost = getCost(sourceMask != 0);
      bestPlan = new DownloadPlan(runs, sourceMask, targetMask);
    }
  }
}
