package io.wimbrel.codec;

import java.util.BitSet;
import java.util.function.Consumer;

/** A set of frames for each piece of a chunk. */
public final class FrameSets {
  /** Starts one request for the contributions of a piece. */
  public interface ContributionReader {
    void readContributions(int pieceIndex, long targetMask);
  }

  private final BitSet[] framesByPiece;
  private long pieceMask;

  public FrameSets(int pieceCount) {
    framesByPiece = new BitSet[pieceCount];
  }

  public FrameSets(FrameSets other) {
    this(other.framesByPiece.length);
    pieceMask = other.pieceMask;
    for (int index = 0; index < framesByPiece.length; index++) {
      if (other.framesByPiece[index] != null) {
        framesByPiece[index] = (BitSet) other.framesByPiece[index].clone();
      }
    }
  }

  public void addRun(FrameRun run) {
    if (framesByPiece[run.pieceIndex()] == null) {
      framesByPiece[run.pieceIndex()] = new BitSet();
    }
    pieceMask |= 1L << run.pieceIndex();
    framesByPiece[run.pieceIndex()].set(run.firstFrame(), run.endFrame());
  }

  /** Returns the pieces that have a frame. */
  public long getPieceMask() {
    return pieceMask;
  }

  public boolean containsRun(FrameRun run) {
    BitSet frames = framesByPiece[run.pieceIndex()];
    return frames != null && frames.nextClearBit(run.firstFrame()) >= run.endFrame();
  }

  /** Returns those of frames that the piece lacks. The result may be frames itself. */
  public BitSet getMissingFrames(int pieceIndex, BitSet frames) {
    if (framesByPiece[pieceIndex] == null) {
      return frames;
    }
    BitSet missingFrames = (BitSet) frames.clone();
    missingFrames.andNot(framesByPiece[pieceIndex]);
    return missingFrames;
  }

  public void removeFrames(FrameSets other) {
    for (int index : PieceMasks.toIndexes(pieceMask & other.pieceMask)) {
      framesByPiece[index].andNot(other.framesByPiece[index]);
      pieceMask &= ~(framesByPiece[index].isEmpty() ? 1L << index : 0);
    }
  }

  /** Reads these frames with one request per stored run, and one per piece for computed frames. */
  public void splitIntoRequests(
      PieceLayout layout, Consumer<FrameRun> runReader, ContributionReader contributionReader) {
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      BitSet frames = framesByPiece[index];
      long targetMask = layout.getComputedMask(frames);
      if (targetMask != 0) {
        contributionReader.readContributions(index, targetMask);
        frames = frames.get(0, layout.getFrameCount());
      }
      FrameRun.listRuns(index, frames).forEach(runReader);
    }
  }
}
