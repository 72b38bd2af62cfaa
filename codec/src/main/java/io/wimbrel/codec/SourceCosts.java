package io.wimbrel.codec;

import java.util.BitSet;

/** The costs that the choice of a {@link DownloadPlan} minimizes. */
public interface SourceCosts {
  /** Returns the cost of obtaining frames of a piece; infinite if they cannot be obtained. */
  double getSourceCost(int pieceIndex, BitSet frames);

  /**
   * Returns the cost of a plan of byteCount bytes, from the sum and maximum of its source costs.
   */
  default double getPlanCost(double costSum, double maxCost, long byteCount, boolean decodes) {
    return costSum;
  }
}
