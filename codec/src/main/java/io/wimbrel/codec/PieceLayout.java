package io.wimbrel.codec;

import java.util.BitSet;
import java.util.List;

/**
 * The division of one chunk's sealed pieces into frames, each of which is authenticated alone. If
 * the code has contributions, each counts as one <em>computed frame</em> after the stored ones.
 */
public interface PieceLayout {
  int getSealedBytes();

  /** Returns the number of stored frames. */
  int getFrameCount();

  /**
   * Returns the offset of a frame in the sealed piece: 0 for the first, and the length after all.
   */
  int getFrameOffset(int frameIndex);

  /**
   * Returns, in order, one run of each data piece that holds plaintext from start to before end.
   */
  List<FrameRun> locatePlaintext(int start, int end);

  default int getRunBytes(FrameRun run) {
    return getFrameOffset(run.endFrame()) - getFrameOffset(run.firstFrame());
  }

  default int countBytes(BitSet frames) {
    int byteCount = 0;
    for (FrameRun run : FrameRun.listRuns(0, frames)) {
      byteCount += getRunBytes(run);
    }
    return byteCount;
  }

  default FrameRun getWholeRun(int pieceIndex) {
    return new FrameRun(pieceIndex, 0, getFrameCount());
  }

  /** Returns the computed frame that is a piece's contribution to targetIndex. */
  default int getComputedFrame(int targetIndex) {
    return getFrameCount() + targetIndex;
  }

  /** Returns the targets of the computed frames among frames. */
  default long getComputedMask(BitSet frames) {
    long targetMask = 0;
    for (int frame = frames.nextSetBit(getFrameCount());
        frame >= 0;
        frame = frames.nextSetBit(frame + 1)) {
      targetMask |= 1L << (frame - getFrameCount());
    }
    return targetMask;
  }

  /** Returns the length of a host's response with a header and the contributions to targetMask. */
  default int countResponseBytes(long targetMask) {
    return getFrameOffset(1)
        + listComputedRuns(0, targetMask).stream().mapToInt(this::getRunBytes).sum();
  }

  /** Returns the runs of the computed frames that are a piece's contributions to targetMask. */
  default List<FrameRun> listComputedRuns(int pieceIndex, long targetMask) {
    var frames = new BitSet();
    for (int targetIndex : PieceMasks.toIndexes(targetMask)) {
      frames.set(getComputedFrame(targetIndex));
    }
    return FrameRun.listRuns(pieceIndex, frames);
  }
}
