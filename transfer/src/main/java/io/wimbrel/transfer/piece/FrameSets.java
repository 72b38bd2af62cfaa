package io.wimbrel.transfer.piece;

import io.wimbrel.codec.FrameRun;
import java.util.BitSet;

/** A set of frames for each piece of a chunk. */
final class FrameSets {
  private final BitSet[] framesByPiece;
  private long pieceMask;

  FrameSets(int pieceCount) {
    framesByPiece = new BitSet[pieceCount];
  }

  FrameSets(FrameSets other) {
    this(other.framesByPiece.length);
    pieceMask = other.pieceMask;
    for (int index = 0; index < framesByPiece.length; index++) {
      if (other.framesByPiece[index] != null) {
        framesByPiece[index] = (BitSet) other.framesByPiece[index].clone();
      }
    }
  }

  void addRun(FrameRun run) {
    if (framesByPiece[run.pieceIndex()] == null) {
      framesByPiece[run.pieceIndex()] = new BitSet();
      pieceMask |= 1L << run.pieceIndex();
    }
    framesByPiece[run.pieceIndex()].set(run.firstFrame(), run.endFrame());
  }

  /** Returns the pieces that have a frame. */
  long getPieceMask() {
    return pieceMask;
  }

  boolean containsRun(FrameRun run) {
    BitSet frames = framesByPiece[run.pieceIndex()];
    return frames != null && frames.nextClearBit(run.firstFrame()) >= run.endFrame();
  }

  /** Returns those of frames that the piece lacks. The result may be frames itself. */
  BitSet getMissingFrames(int pieceIndex, BitSet frames) {
    if (framesByPiece[pieceIndex] == null) {
      return frames;
    }
    BitSet missingFrames = (BitSet) frames.clone();
    missingFrames.andNot(framesByPiece[pieceIndex]);
    return missingFrames;
  }
}
