package io.wimbrel.codec;

import java.util.List;

/**
 * The sets of pieces among which a repair may choose.
 *
 * @param targetMask the pieces to copy or to build
 * @param partialIndexes the pieces of which a prefix may be built from contributions instead
 * @param minPartialCount the length of the shortest sufficient prefix; at least 1
 */
public record RepairGoal(long targetMask, List<Integer> partialIndexes, int minPartialCount) {
  /** Creates the goal of exactly the pieces in targetMask. */
  public RepairGoal(long targetMask) {
    this(targetMask, List.of(), 1);
  }

  /** Returns whether a plan for an earlier goal of the same repair still builds enough pieces. */
  public boolean isMetBy(DownloadPlan plan) {
    return plan.targetMask() == targetMask || Long.bitCount(plan.targetMask()) >= minPartialCount;
  }
}
