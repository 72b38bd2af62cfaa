package io.wimbrel.codec;

import static io.wimbrel.codec.PieceFormat.FRAME_CONTENT_BYTES;
import static io.wimbrel.codec.PieceFormat.NONCE_BYTES;
import static io.wimbrel.codec.PieceFormat.TAG_BYTES;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/** Seals and opens the pieces of one chunk with AES-256-GCM. */
public final class PieceCipher {
  private static final int ASSOCIATED_DATA_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(PieceCipher::createCipher);

  /** Within one array the JDK decrypts in two passes, or through a temporary array. */
  private static final ThreadLocal<byte[]> FRAME_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[FRAME_CONTENT_BYTES]);

  private final SecretKey key;
  private final long chunkId;
  private final int chunkLength;
  private final PieceFormat format;

  PieceCipher(SecretKey key, long chunkId, int chunkLength, PieceFormat format) {
    this.key = key;
    this.chunkId = chunkId;
    this.chunkLength = chunkLength;
    this.format = format;
  }

  /** Converts an open piece to a sealed piece, in place, with new random nonces. */
  public void sealPiece(int pieceIndex, byte[] piece) {
    ByteBuffer.wrap(piece).put(PieceFormat.VERSION).putInt(format.payloadBytes());
    try {
      for (int frame = 0; frame < format.getFrameCount(); frame++) {
        int start = format.getFrameStart(frame);
        RandomBytes.fillRange(piece, start, NONCE_BYTES);
        // The ciphertext precedes the plaintext, so it overwrites only bytes already read.
        initializeCipher(Cipher.ENCRYPT_MODE, pieceIndex, frame, piece, start)
            .doFinal(
                piece,
                format.getContentOffset() + frame * FRAME_CONTENT_BYTES,
                format.getFrameContentBytes(frame),
                piece,
                start + NONCE_BYTES);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed for piece " + pieceIndex, e);
    }
  }

  /**
   * Returns the open piece, or null when sealedPiece fails authentication. It takes ownership of
   * sealedPiece.
   */
  public byte @Nullable [] openPiece(int pieceIndex, byte[] sealedPiece) {
    if (format.getFrameCount() > 1) {
      byte[] piece = createOpener(pieceIndex).finishPiece(sealedPiece);
      PieceBuffers.releaseBuffer(sealedPiece);
      return piece;
    }
    // For a small piece a copy costs less than a second buffer.
    byte[] content = FRAME_BUFFERS.get();
    if (sealedPiece.length != format.getSealedBytes()
        || !format.matchesPrefix(sealedPiece)
        || !decryptFrame(pieceIndex, 0, sealedPiece, format.getFrameStart(0), content, 0)) {
      return null;
    }
    System.arraycopy(
        content, 0, sealedPiece, format.getContentOffset(), format.getFrameContentBytes(0));
    return sealedPiece;
  }

  public PieceOpener createOpener(int pieceIndex) {
    return new PieceOpener(this, format, pieceIndex);
  }

  /**
   * Moves the payload bytes from payloadStart to payloadEnd, exclusive, to the start of frames.
   * Returns false, and leaves the buffer undefined, when a frame fails authentication.
   *
   * @param frames exactly the sealed frames that hold those bytes
   */
  public boolean openFrames(int pieceIndex, byte[] frames, int payloadStart, int payloadEnd) {
    int firstFrame = format.getFrameIndex(payloadStart);
    int lastFrame = format.getFrameIndex(payloadEnd - 1);
    int sealedStart = format.getFrameStart(firstFrame);
    if (frames.length != format.getFrameEnd(lastFrame) - sealedStart) {
      return false;
    }
    byte[] content = FRAME_BUFFERS.get();
    for (int frame = firstFrame; frame <= lastFrame; frame++) {
      if (!decryptFrame(
          pieceIndex, frame, frames, format.getFrameStart(frame) - sealedStart, content, 0)) {
        return false;
      }
      int framePayloadStart = frame * FRAME_CONTENT_BYTES - format.checksumTableBytes();
      int start = Math.max(payloadStart, framePayloadStart);
      int end = Math.min(payloadEnd, framePayloadStart + FRAME_CONTENT_BYTES);
      System.arraycopy(
          content, start - framePayloadStart, frames, start - payloadStart, end - start);
    }
    return true;
  }

  boolean decryptFrame(
      int pieceIndex, int frame, byte[] source, int start, byte[] content, int contentOffset) {
    try {
      initializeCipher(Cipher.DECRYPT_MODE, pieceIndex, frame, source, start)
          .doFinal(
              source,
              start + NONCE_BYTES,
              format.getFrameContentBytes(frame) + TAG_BYTES,
              content,
              contentOffset);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed for piece " + pieceIndex, e);
    }
  }

  private Cipher initializeCipher(
      int mode, int pieceIndex, int frame, byte[] source, int nonceOffset)
      throws GeneralSecurityException {
    Cipher cipher = CIPHERS.get();
    cipher.init(
        mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, source, nonceOffset, NONCE_BYTES));
    cipher.updateAAD(
        ByteBuffer.allocate(ASSOCIATED_DATA_BYTES)
            .put(PieceFormat.VERSION)
            .putLong(chunkId)
            .putInt(chunkLength)
            .putInt(pieceIndex)
            .putInt(frame)
            .array());
    return cipher;
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES/GCM/NoPadding cipher", e);
    }
  }
}
