package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.DATA_SUB_BLOCKS;
import static io.wimbrel.codec.ProductMatrix.FIRST_SPARE_INDEX;
import static io.wimbrel.codec.ProductMatrix.SUB_BLOCK_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The byte layout of a product-matrix chunk's pieces; see docs/formats/piece.md. Frame 0 is the
 * header. The other frames have one length, and form 9 sub-blocks.
 *
 * @param subBlockFrames the number of frames in a sub-block
 * @param plaintextBytes the plaintext in one frame of a data piece
 */
record SubBlockLayout(int subBlockFrames, int plaintextBytes) implements PieceLayout {
  static final byte VERSION = 2;
  static final int PREFIX_BYTES = 1 + Integer.BYTES;
  static final int TAG_BYTES = 16;
  static final int FINGERPRINT_TABLE_BYTES = DATA_SUB_BLOCKS * Fingerprinter.FINGERPRINT_BYTES;
  static final int HEADER_BYTES = PREFIX_BYTES + FINGERPRINT_TABLE_BYTES + TAG_BYTES;

  /** See journal/piece-format-2.md. */
  static final int MAX_PLAINTEXT_BYTES = 16 * 1024;

  static SubBlockLayout forChunk(int chunkLength) {
    if (chunkLength < 1) {
      throw new IllegalArgumentException("chunkLength must be positive, but was " + chunkLength);
    }
    int subBlockFrames = Math.ceilDiv(chunkLength, DATA_SUB_BLOCKS * MAX_PLAINTEXT_BYTES);
    return new SubBlockLayout(
        subBlockFrames, Math.ceilDiv(chunkLength, DATA_SUB_BLOCKS * subBlockFrames));
  }

  @Override
  public int getSealedBytes() {
    return getFrameOffset(getFrameCount());
  }

  @Override
  public int getFrameCount() {
    return 1 + SUB_BLOCK_COUNT * subBlockFrames;
  }

  @Override
  public int getFrameOffset(int frameIndex) {
    if (frameIndex > getFrameCount()) {
      return getSealedBytes() + (frameIndex - getFrameCount()) * getSubBlockBytes();
    }
    return frameIndex == 0 ? 0 : HEADER_BYTES + (frameIndex - 1) * getFrameBytes();
  }

  @Override
  public List<FrameRun> locatePlaintext(int start, int end) {
    int pieceFrames = SUB_BLOCK_COUNT * subBlockFrames;
    int endFrame = Math.ceilDiv(end, plaintextBytes);
    List<FrameRun> runs = new ArrayList<>();
    for (int frame = start / plaintextBytes; frame < endFrame; ) {
      int firstFrame = frame % pieceFrames;
      int frameCount = Math.min(endFrame - frame, pieceFrames - firstFrame);
      runs.add(new FrameRun(frame / pieceFrames, 1 + firstFrame, 1 + firstFrame + frameCount));
      frame += frameCount;
    }
    return runs;
  }

  /** Returns the chunk position of the plaintext in a frame of a data piece. */
  int getPlaintextPosition(int pieceIndex, int frameIndex) {
    return (pieceIndex * SUB_BLOCK_COUNT * subBlockFrames + frameIndex - 1) * plaintextBytes;
  }

  /** Returns, for each sub-block, the index in the piece of its frame at position. */
  int[] listFrames(int position) {
    int[] frameIndexes = new int[SUB_BLOCK_COUNT];
    Arrays.setAll(frameIndexes, subBlock -> 1 + subBlock * subBlockFrames + position);
    return frameIndexes;
  }

  /** Returns the run that is a piece's contribution to targetIndex: stored if that is spare. */
  FrameRun locateContribution(int pieceIndex, int targetIndex) {
    if (targetIndex < FIRST_SPARE_INDEX) {
      return new FrameRun(
          pieceIndex, getComputedFrame(targetIndex), getComputedFrame(targetIndex) + 1);
    }
    int firstFrame = 1 + (targetIndex - FIRST_SPARE_INDEX) * subBlockFrames;
    return new FrameRun(pieceIndex, firstFrame, firstFrame + subBlockFrames);
  }

  /** Returns the length of the part of a frame that the code covers: all but the stored tag. */
  int getCodedBytes() {
    return plaintextBytes + TAG_BYTES;
  }

  int getFrameBytes() {
    return getCodedBytes() + TAG_BYTES;
  }

  int getSubBlockBytes() {
    return subBlockFrames * getFrameBytes();
  }
}
