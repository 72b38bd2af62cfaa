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
    return openFrames(format.getWholeRun(pieceIndex), sealedPiece);
  }

  public PieceOpener createOpener(int pieceIndex) {
    return new PieceOpener(this, format, pieceIndex);
  }

  /** Opens the frames of run in place. Returns sealedBytes, or null if authentication fails. */
  byte @Nullable [] openFrames(FrameRun run, byte[] sealedBytes) {
    if (sealedBytes.length != format.getRunBytes(run)
        || (run.firstFrame() == 0 && !format.matchesPrefix(sealedBytes))) {
      return null;
    }
    byte[] content = FRAME_BUFFERS.get();
    int contentOffset = sealedBytes.length;
    // Content moves toward the end, so it overwrites only frames that are already open.
    for (int frame = run.endFrame() - 1; frame >= run.firstFrame(); frame--) {
      int start = format.getFrameStart(frame) - format.getFrameOffset(run.firstFrame());
      if (!decryptFrame(run.pieceIndex(), frame, sealedBytes, start, content, 0)) {
        return null;
      }
      contentOffset -= format.getFrameContentBytes(frame);
      System.arraycopy(content, 0, sealedBytes, contentOffset, format.getFrameContentBytes(frame));
    }
    return sealedBytes;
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

  static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES/GCM/NoPadding cipher", e);
    }
  }
}
