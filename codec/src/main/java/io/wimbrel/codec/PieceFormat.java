package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The byte layout of a Reed-Solomon chunk's sealed pieces; see docs/formats/piece.md.
 *
 * <p>A piece's content is the checksum table followed by its payload. The content is split into
 * frames, each stored as nonce, ciphertext and tag. An open piece or run occupies a buffer of the
 * sealed length and holds its content at the end, so that sealing and opening need no second
 * buffer.
 *
 * @param payloadBytes the length of a piece before sealing
 * @param checksumTableBytes four bytes for each piece of the chunk
 */
public record PieceFormat(int payloadBytes, int checksumTableBytes) implements PieceLayout {
  static final byte VERSION = 1;
  static final int PREFIX_BYTES = 1 + Integer.BYTES;
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;
  static final int FRAME_CONTENT_BYTES = 64 * 1024;
  static final int FRAME_OVERHEAD_BYTES = NONCE_BYTES + TAG_BYTES;

  public static PieceFormat forChunk(ErasureScheme scheme, int chunkLength) {
    if (chunkLength < 1) {
      throw new IllegalArgumentException("chunkLength must be positive, but was " + chunkLength);
    }
    return new PieceFormat(
        Math.ceilDiv(chunkLength, scheme.dataPieces()), scheme.totalPieces() * Integer.BYTES);
  }

  @Override
  public int getSealedBytes() {
    return PREFIX_BYTES + getFrameCount() * FRAME_OVERHEAD_BYTES + getContentBytes();
  }

  /** Returns the offset of the payload in an open piece. */
  public int getPayloadOffset() {
    return getSealedBytes() - payloadBytes;
  }

  /** Returns the index of the frame that holds the payload byte at payloadPosition. */
  public int getFrameIndex(int payloadPosition) {
    return (checksumTableBytes + payloadPosition) / FRAME_CONTENT_BYTES;
  }

  @Override
  public int getFrameCount() {
    return Math.ceilDiv(getContentBytes(), FRAME_CONTENT_BYTES);
  }

  /** The first frame includes the prefix. */
  @Override
  public int getFrameOffset(int frameIndex) {
    return frameIndex == 0 ? 0 : getFrameEnd(frameIndex - 1);
  }

  @Override
  public List<FrameRun> locatePlaintext(int start, int end) {
    List<FrameRun> runs = new ArrayList<>();
    for (int index = start / payloadBytes; index * payloadBytes < end; index++) {
      int payloadStart = Math.max(0, start - index * payloadBytes);
      int payloadEnd = Math.min(payloadBytes, end - index * payloadBytes);
      runs.add(new FrameRun(index, getFrameIndex(payloadStart), getFrameIndex(payloadEnd - 1) + 1));
    }
    return runs;
  }

  /** Returns the position in the piece's content at which a frame, or the one after all, begins. */
  int getContentPosition(int frameIndex) {
    return Math.min(getContentBytes(), frameIndex * FRAME_CONTENT_BYTES);
  }

  /** Returns the offset of a frame's nonce in the sealed piece. */
  public int getFrameStart(int frameIndex) {
    return PREFIX_BYTES + frameIndex * (FRAME_CONTENT_BYTES + FRAME_OVERHEAD_BYTES);
  }

  /** Returns the offset after a frame in the sealed piece. */
  public int getFrameEnd(int frameIndex) {
    return getFrameStart(frameIndex) + FRAME_OVERHEAD_BYTES + getFrameContentBytes(frameIndex);
  }

  boolean matchesPrefix(byte[] sealedBytes) {
    return sealedBytes[0] == VERSION && ByteBuffer.wrap(sealedBytes).getInt(1) == payloadBytes;
  }

  int getFrameContentBytes(int frameIndex) {
    return Math.min(FRAME_CONTENT_BYTES, getContentBytes() - frameIndex * FRAME_CONTENT_BYTES);
  }

  /** Returns the offset of the checksum table in an open piece. */
  int getContentOffset() {
    return getSealedBytes() - getContentBytes();
  }

  private int getContentBytes() {
    return checksumTableBytes + payloadBytes;
  }
}
