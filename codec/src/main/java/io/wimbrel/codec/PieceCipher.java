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

/** Seals and opens the pieces of one chunk with AES-256-GCM. */
public final class PieceCipher {
  private static final int ASSOCIATED_DATA_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(PieceCipher::createCipher);

  /** The JDK allocates a whole second array when the output follows the input in one array. */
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
   * Converts a sealed piece to an open piece, in place. Returns false, and leaves the buffer
   * undefined, when the piece fails authentication.
   */
  public boolean openPiece(int pieceIndex, byte[] piece) {
    if (piece.length != format.getSealedBytes()
        || PieceFormat.getPlaintextLength(piece) != format.payloadBytes()) {
      return false;
    }
    byte[] content = FRAME_BUFFERS.get();
    // A frame's plaintext overlaps the next frame's ciphertext, so the last frame goes first.
    for (int frame = format.getFrameCount() - 1; frame >= 0; frame--) {
      if (!decryptFrame(pieceIndex, frame, piece, format.getFrameStart(frame), content)) {
        return false;
      }
      System.arraycopy(
          content,
          0,
          piece,
          format.getContentOffset() + frame * FRAME_CONTENT_BYTES,
          format.getFrameContentBytes(frame));
    }
    return true;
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
          pieceIndex, frame, frames, format.getFrameStart(frame) - sealedStart, content)) {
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

  private boolean decryptFrame(
      int pieceIndex, int frame, byte[] source, int start, byte[] content) {
    try {
      initializeCipher(Cipher.DECRYPT_MODE, pieceIndex, frame, source, start)
          .doFinal(
              source,
              start + NONCE_BYTES,
              format.getFrameContentBytes(frame) + TAG_BYTES,
              content,
              0);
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
