package io.wimbrel.codec;

import org.jspecify.annotations.Nullable;

/**
 * A 10-of-30 regenerating code that rebuilds a piece from a ninth of each of 18 others; see
 * docs/formats/piece.md.
 */
public final class ProductMatrixCode implements ErasureCode {
  public static final ErasureScheme SCHEME = new ErasureScheme(ProductMatrix.DATA_PIECES, 30);
  public static final ProductMatrixCode INSTANCE = new ProductMatrixCode();

  private ProductMatrixCode() {}

  @Override
  public int getMaxPieces() {
    return ProductMatrix.MAX_PIECES;
  }

  @Override
  public long getSpareMask() {
    return (1L << ProductMatrix.MAX_PIECES) - (1L << ProductMatrix.FIRST_SPARE_INDEX);
  }

  @Override
  public PieceLayout createLayout(int chunkLength) {
    return SubBlockLayout.forChunk(chunkLength);
  }

  @Override
  public @Nullable DownloadPlan planRead(
      PieceLayout layout, int start, int end, long availableMask, SourceCosts costs) {
    return SubBlockPlans.planRead(layout, start, end, availableMask, costs);
  }

  @Override
  public @Nullable DownloadPlan planRepair(
      PieceLayout layout, RepairGoal goal, long availableMask, SourceCosts costs) {
    return SubBlockPlans.planRepair((SubBlockLayout) layout, goal, availableMask, costs);
  }

  /** Returns the number of sources from which targetCount pieces take the fewest bytes. */
  public static int countRepairSources(int targetCount) {
    return Math.max(ProductMatrix.DATA_PIECES, RepairSystem.getSourceCount(targetCount));
  }
}
