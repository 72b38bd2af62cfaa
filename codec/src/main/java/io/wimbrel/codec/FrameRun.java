package io.wimbrel.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Consecutive frames of one piece, which one request reads.
 *
 * @param endFrame exclusive
 */
public record FrameRun(int pieceIndex, int firstFrame, int endFrame) {
  /** Returns the fewest runs that consist of the indexes in frames. */
  public static List<FrameRun> listRuns(int pieceIndex, BitSet frames) {
    List<FrameRun> runs = new ArrayList<>(1);
    for (int first = frames.nextSetBit(0); first >= 0; ) {
      int end = frames.nextClearBit(first);
      runs.add(new FrameRun(pieceIndex, first, end));
      first = frames.nextSetBit(end);
    }
    return runs;
  }

  public static long getPieceMask(List<FrameRun> runs) {
    long pieceMask = 0;
    for (FrameRun run : runs) {
      pieceMask |= 1L << run.pieceIndex();
    }
    return pieceMask;
  }

  public BitSet toFrames() {
    var frames = new BitSet(endFrame);
    frames.set(firstFrame, endFrame);
    return frames;
  }
}
