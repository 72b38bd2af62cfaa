package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;
import static io.wimbrel.codec.SubBlockLayout.HEADER_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * A host's response with the contributions of one product-matrix piece: its header, and then its
 * contribution to each target in index order. It needs no key and no record. It computes any range
 * of the response by itself, so a response that waits for the link holds no memory.
 */
public final class ContributionEncoder {
  /** Reads the stored piece. */
  public interface PieceReader {
    /** Fills the remainder of target with the bytes from offset. */
    void readBytes(ByteBuffer target, int offset) throws IOException;
  }

  /** The inputs of one tile fit in the L2 cache. */
  private static final int TILE_BYTES = 32 << 10;

  private final PieceReader piece;
  private final int[] targetIndexes;
  private final int headerBytes;
  private final int subBlockBytes;

  /** A piece of another format or length yields a response that fails verification. */
  public ContributionEncoder(PieceReader piece, int sealedBytes, long targetMask) {
    checkTargets(targetMask);
    this.piece = piece;
    targetIndexes = PieceMasks.toIndexes(targetMask);
    headerBytes = Math.min(sealedBytes, HEADER_BYTES);
    subBlockBytes = (sealedBytes - headerBytes) / SUB_BLOCK_COUNT;
  }

  /** Returns the whole response for a piece in memory. */
  public static byte[] computeResponse(byte[] sealedPiece, long targetMask) {
    var encoder =
        new ContributionEncoder(
            (target, offset) -> target.put(sealedPiece, offset, target.remaining()),
            sealedPiece.length,
            targetMask);
    try {
      return encoder.computeRange(0, encoder.getLength());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws IllegalArgumentException unless a request may have targetMask. */
  public static void checkTargets(long targetMask) {
    if (targetMask >>> ProductMatrix.MAX_PIECES != 0
        || Long.bitCount(targetMask) > RepairSystem.MAX_TARGET_COUNT) {
      throw new IllegalArgumentException(
          "targetMask must select at most %d pieces below %d, but was %#x"
              .formatted(RepairSystem.MAX_TARGET_COUNT, ProductMatrix.MAX_PIECES, targetMask));
    }
  }

  /** Returns the length of the response, which is at most that of the piece. */
  public int getLength() {
    return headerBytes + targetIndexes.length * subBlockBytes;
  }

  /** Returns length bytes of the response from offset. */
  public byte[] computeRange(int offset, int length) throws IOException {
    byte[] output = new byte[length];
    int position = Math.clamp(headerBytes - offset, 0, length);
    piece.readBytes(ByteBuffer.wrap(output, 0, position), Math.min(offset, headerBytes));
    byte[] tile = PieceBuffers.acquireBuffer(SUB_BLOCK_COUNT * TILE_BYTES);
    while (position < length) {
      int contributionOffset = offset + position - headerBytes;
      int start = contributionOffset % subBlockBytes;
      int count = Math.min(TILE_BYTES, Math.min(length - position, subBlockBytes - start));
      for (int subBlock = 0; subBlock < SUB_BLOCK_COUNT; subBlock++) {
        piece.readBytes(
            ByteBuffer.wrap(tile, subBlock * count, count),
            headerBytes + subBlock * subBlockBytes + start);
      }
      ProductMatrix.computeContribution(
          tile, count, targetIndexes[contributionOffset / subBlockBytes], output, position);
      position += count;
    }
    PieceBuffers.releaseBuffer(tile);
    return output;
  }
}
