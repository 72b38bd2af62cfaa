package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;
import static io.wimbrel.codec.SubBlockLayout.HEADER_BYTES;

import java.nio.ByteBuffer;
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
    return SubBlockPlans.planRepair(layout, goal, availableMask, costs);
  }

  /** Returns a sealed piece's contribution to any other piece. It needs no key and no record. */
  public static byte[] computeContribution(byte[] sealedPiece, int targetIndex) {
    int subBlockBytes =
        sealedPiece.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(sealedPiece).getInt(1);
    if (sealedPiece.length != HEADER_BYTES + (long) SUB_BLOCK_COUNT * subBlockBytes
        || sealedPiece[0] != SubBlockLayout.VERSION) {
      throw new IllegalArgumentException(
          "sealedPiece must be a whole piece of format %d, but its %d bytes are not"
              .formatted(SubBlockLayout.VERSION, sealedPiece.length));
    }
    return ProductMatrix.computeContribution(sealedPiece, HEADER_BYTES, subBlockBytes, targetIndex);
  }
}
