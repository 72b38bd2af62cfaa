package io.wimbrel.codec;

import org.jspecify.annotations.Nullable;

/**
 * What follows from a chunk's code without its key: the piece indexes, the layout of a piece, and
 * which frames suffice for a read or a repair. Thread-safe.
 */
public interface ErasureCode {
  /** Returns the exclusive upper bound of piece indexes. */
  int getMaxPieces();

  /**
   * Returns the indexes to which contributions are stored ranges; 0 if the code has none at all.
   */
  long getSpareMask();

  PieceLayout createLayout(int chunkLength);

  /**
   * Returns the cheapest plan for the plaintext from start to before end, or null if the pieces of
   * availableMask allow none.
   */
  @Nullable DownloadPlan planRead(
      PieceLayout layout, int start, int end, long availableMask, SourceCosts costs);

  /** Returns the cheapest plan for goal, or null if the pieces of availableMask allow none. */
  @Nullable DownloadPlan planRepair(
      PieceLayout layout, RepairGoal goal, long availableMask, SourceCosts costs);
}
