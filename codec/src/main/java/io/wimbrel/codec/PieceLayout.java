package io.wimbrel.codec;

import java.util.BitSet;
import java.util.List;

/** The division of one chunk's sealed pieces into frames, each of which is authenticated alone. */
public interface PieceLayout {
  int getSealedBytes();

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
}
