package io.wimbrel.codec;

import org.jspecify.annotations.Nullable;

/**
 * A systematic Reed-Solomon code. Piece i holds the values at i of the polynomials of degree below
 * data_pieces that pass through the data pieces, so encoding and decoding are the same Lagrange
 * interpolation and no matrix is inverted.
 */
public final class ReedSolomon implements ErasureCode {
  private final ErasureScheme scheme;
  private final CodingKernel kernel;

  ReedSolomon(ErasureScheme scheme, CodingKernel kernel) {
    this.scheme = scheme;
    this.kernel = kernel;
  }

  public static ReedSolomon createVectorized(ErasureScheme scheme) {
    return new ReedSolomon(scheme, VectorKernels.PREFERRED);
  }

  /** Returns the reference implementation, for verification. */
  public static ReedSolomon createScalar(ErasureScheme scheme) {
    return new ReedSolomon(scheme, new ScalarKernel());
  }

  @Override
  public int getMaxPieces() {
    return scheme.getMaxPieces();
  }

  @Override
  public long getSpareMask() {
    return 0;
  }

  @Override
  public PieceLayout createLayout(int chunkLength) {
    return PieceFormat.forChunk(scheme, chunkLength);
  }

  @Override
  public @Nullable DownloadPlan planRead(
      PieceLayout layout, int start, int end, long availableMask, SourceCosts costs) {
    return new PlanSelector(layout, availableMask, costs)
        .offerRead(layout.locatePlaintext(start, end), scheme.dataPieces())
        .getBestPlan();
  }

  /** Only the pieces of an upload have a checksum against which a copy can be checked. */
  @Override
  public @Nullable DownloadPlan planRepair(
      PieceLayout layout, RepairGoal goal, long availableMask, SourceCosts costs) {
    return new PlanSelector(layout, availableMask, costs)
        .offerRepair(goal.targetMask(), scheme.getAllPiecesMask(), scheme.dataPieces())
        .getBestPlan();
  }

  /**
   * Computes length bytes from offset of each piece in targetMask.
   *
   * @param pieces buffers by piece index; only those in the two masks are accessed
   * @param sourceMask exactly data_pieces pieces, none of them in targetMask
   */
  public void computePieces(
      byte[][] pieces, long sourceMask, long targetMask, int offset, int length) {
    if (Long.bitCount(sourceMask) != scheme.dataPieces()
        || (sourceMask & targetMask) != 0
        || (sourceMask | targetMask) >>> scheme.getMaxPieces() != 0) {
      throw new IllegalArgumentException(
          "sourceMask must select data_pieces pieces of %s outside targetMask, but sourceMask was %#x and targetMask was %#x"
              .formatted(scheme, sourceMask, targetMask));
    }
    int[] sources = PieceMasks.toIndexes(sourceMask);
    int[] targets = PieceMasks.toIndexes(targetMask);
    kernel.multiplyMatrix(
        Matrices.computeInterpolation(sources, targets),
        selectPieces(pieces, sources),
        selectPieces(pieces, targets),
        offset,
        offset + length);
  }

  private static byte[][] selectPieces(byte[][] pieces, int[] indexes) {
    byte[][] selected = new byte[indexes.length][];
    for (int position = 0; position < indexes.length; position++) {
      selected[position] = pieces[indexes[position]];
    }
    return selected;
  }
}
