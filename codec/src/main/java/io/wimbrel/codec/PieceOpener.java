package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Opens one sealed piece while it arrives. Each frame is decrypted while it is in the processor's
 * cache, so the piece is written to main memory once. Not thread-safe.
 */
public final class PieceOpener {
  /** A socket read of several frames causes one TCP window update instead of several. */
  private static final int FRAMES_PER_READ = 4;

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
      input = ByteBuffer.wrap(PieceBuffers.acquireBuffer(getInputEnd()));
    }
    return input;
  }

  /** Decrypts the frames in the input buffer, if it is full. */
  public void processInput() {
    ByteBuffer frames = getInputBuffer();
    if (frames.hasRemaining() || frameIndex == format.getFrameCount()) {
      return;
    }
    int inputStart = frameIndex == 0 ? 0 : format.getFrameStart(frameIndex);
    int inputEnd = getInputEnd();
    rejected |= frameIndex == 0 && !format.matchesPrefix(frames.array());
    for (; format.getFrameStart(frameIndex) < inputEnd; frameIndex++) {
      rejected =
          rejected
              || !cipher.decryptFrame(
                  pieceIndex,
                  frameIndex,
                  frames.array(),
                  format.getFrameStart(frameIndex) - inputStart,
                  Objects.requireNonNull(piece),
                  format.getContentOffset() + frameIndex * PieceFormat.FRAME_CONTENT_BYTES);
    }
    if (frameIndex < format.getFrameCount()) {
      frames.clear().limit(getInputEnd() - inputEnd);
    }
  }

  /** Returns the offset in the sealed piece at which the input buffer ends. */
  private int getInputEnd() {
    return format.getFrameEnd(Math.min(frameIndex + FRAMES_PER_READ, format.getFrameCount()) - 1);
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
