package io.wimbrel.codec;

import org.jspecify.annotations.Nullable;

/**
 * Encodes, authenticates and decodes the pieces of one chunk. Arrays of pieces are indexed by piece
 * index, and their buffers come from {@link PieceBuffers}. Thread-safe.
 */
public interface ChunkCodec {
  ErasureCode getCode();

  PieceLayout getLayout();

  /** Returns at least the sealed pieces in pieceMask. The chunk is a prefix of plaintext. */
  byte[][] encodePieces(byte[] plaintext, long pieceMask);

  /**
   * Returns the buffer for {@link ReceivedFrames#addRun}, or null unless sealedBytes are exactly
   * the authentic frames of run. It takes ownership of sealedBytes.
   */
  byte @Nullable [] openFrames(FrameRun run, byte[] sealedBytes);

  /**
   * Returns whether sealedPiece is exactly the authentic piece. It takes ownership of sealedPiece.
   */
  default boolean isAuthenticPiece(int pieceIndex, byte[] sealedPiece) {
    return openFrames(getLayout().getWholeRun(pieceIndex), sealedPiece) != null;
  }

  /**
   * Returns whether response is what a {@link ContributionEncoder} computes from the authentic
   * piece. It overwrites the bytes of response that it does not check.
   */
  default boolean verifyContributions(int pieceIndex, long targetMask, byte[] response) {
    return false;
  }

  /** Returns an opener for a whole piece, if opening it while it arrives saves a copy, or null. */
  default @Nullable PieceOpener createOpener(int pieceIndex) {
    return null;
  }

  /**
   * Writes the plaintext from start to before end to the beginning of output.
   *
   * @param plan from {@link ErasureCode#planRead} for that range; frames has all its runs
   */
  void decodeRange(ReceivedFrames frames, DownloadPlan plan, int start, int end, byte[] output)
      throws ChecksumMismatchException;

  /**
   * Returns the plan's targets, checked against values from the upload and then sealed.
   *
   * @param plan from {@link ErasureCode#planRepair}; frames has all its runs
   */
  byte[][] rebuildPieces(ReceivedFrames frames, DownloadPlan plan) throws ChecksumMismatchException;
}
