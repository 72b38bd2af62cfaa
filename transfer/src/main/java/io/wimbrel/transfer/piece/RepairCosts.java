package io.wimbrel.transfer.piece;

/**
 * A repair minimizes the growth of the squared backlogs of its sources, which balances the links. A
 * link's weight rises with the square root of its time per byte, because a slow link takes long to
 * correct an overload; see journal/repair-plans.md.
 */
public final class RepairCosts {
  private RepairCosts() {}

  /** Returns the cost of byteCount bytes that occupy a link for linkNanos after backlogNanos. */
  public static double computeSourceCost(double linkNanos, long byteCount, double backlogNanos) {
    return linkNanos * Math.sqrt(linkNanos / byteCount) * (backlogNanos + linkNanos / 2);
  }
}
