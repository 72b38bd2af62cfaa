package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Opens one sealed piece while it arrives. Each frame is decrypted while it is in the processor's
 * cache, so the piece is written to main memory once. Not thread-safe.
 */
public final class PieceOpener {
  private final PieceCipher cipher;
  private final PieceFormat format;
  private final int pieceIndex;

  /** Both buffers are acquired when the first bytes arrive. */
  private byte @Nullable [] piece;

  private @Nullable ByteBuffer input;

  private int frameIndex;
  private boolean rejected;

  PieceOpener(PieceCipher cipher, PieceFormat format, int pieceIndex) {
    this.cipher = cipher;
    this.format = format;
    this.pieceIndex = pieceIndex;
  }

  public int getSealedBytes() {
    return format.getSealedBytes();
  }

  /**
   * Returns the heap buffer for the next bytes of the sealed piece. It has remaining space until
   * the whole piece has arrived. Call {@link #processInput} after advancing its position.
   */
  public ByteBuffer getInputBuffer() {
    if (input == null) {
      piece = PieceBuffers.acquireBuffer(format.getSealedBytes());
      input = ByteBuffer.wrap(PieceBuffers.acquireBuffer(format.getFrameEnd(0)));
    }
    return input;
  }

  /** Decrypts the frame in the input buffer, if it is complete. */
  public void processInput() {
    ByteBuffer frame = getInputBuffer();
    if (frame.hasRemaining() || frameIndex == format.getFrameCount()) {
      return;
    }
    int nonceOffset = frameIndex == 0 ? PieceFormat.PREFIX_BYTES : 0;
    int contentOffset = format.getContentOffset() + frameIndex * PieceFormat.FRAME_CONTENT_BYTES;
    rejected =
        rejected
            || (frameIndex == 0 && !format.matchesPrefix(frame.array()))
            || !cipher.decryptFrame(
                pieceIndex,
                frameIndex,
                frame.array(),
                nonceOffset,
                Objects.requireNonNull(piece),
                contentOffset);
    frameIndex++;
    if (frameIndex < format.getFrameCount()) {
      frame.clear().limit(format.getFrameEnd(frameIndex) - format.getFrameStart(frameIndex));
    }
  }

  /**
   * Takes the rest of the sealed piece. Returns the open piece, or null unless the input was
   * exactly the authentic piece. No method may be called afterwards.
   */
  public byte @Nullable [] finishPiece(byte[] remainingBytes) {
    ByteBuffer frame = getInputBuffer();
    int offset = 0;
    while (offset < remainingBytes.length && frame.hasRemaining()) {
      int count = Math.min(frame.remaining(), remainingBytes.length - offset);
      frame.put(remainingBytes, offset, count);
      offset += count;
      processInput();
    }
    PieceBuffers.releaseBuffer(frame.array());
    return rejected || frame.hasRemaining() || offset < remainingBytes.length ? null : piece;
  }
}
