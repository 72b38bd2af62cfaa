package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.DATA_PIECES;
import static io.wimbrel.codec.SubBlockLayout.FINGERPRINT_TABLE_BYTES;
import static io.wimbrel.codec.SubBlockLayout.PREFIX_BYTES;
import static io.wimbrel.codec.SubBlockLayout.TAG_BYTES;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the frames of one product-matrix chunk with AES-256-GCM. A nonce is
 * the frame's position, so only the bytes of the upload may ever be sealed there. Thread-safe.
 */
final class FrameCipher {
  private static final ThreadLocal<ThreadState> STATES = ThreadLocal.withInitial(ThreadState::new);
  private static final byte[] ZERO_TAG = new byte[TAG_BYTES];

  private static final class ThreadState {
    final Cipher cipher = PieceCipher.createCipher();
    final byte[] frameBuffer = new byte[SubBlockLayout.MAX_PLAINTEXT_BYTES + 2 * TAG_BYTES];
    long lastEncryptedPosition = -1;
  }

  private final ChunkKeys keys;
  private final SubBlockLayout layout;
  private final byte[] prefix;

  FrameCipher(ChunkKeys keys, SubBlockLayout layout) {
    this.keys = keys;
    this.layout = layout;
    prefix =
        ByteBuffer.allocate(PREFIX_BYTES)
            .put(SubBlockLayout.VERSION)
            .putInt(layout.getSubBlockBytes())
            .array();
  }

  /** Writes a frame of a data piece. The plaintext is padded with zeros from chunkLength on. */
  void encryptFrame(
      int pieceIndex, int frameIndex, byte[] plaintext, int chunkLength, byte[] piece) {
    int position = Math.min(chunkLength, layout.getPlaintextPosition(pieceIndex, frameIndex));
    int length = layout.plaintextBytes();
    byte[] source = plaintext;
    if (chunkLength - position < length) {
      source = new byte[length];
      System.arraycopy(plaintext, position, source, 0, chunkLength - position);
      position = 0;
    }
    int offset = layout.getFrameOffset(frameIndex);
    encryptBytes(
        keys.contentKey(), pieceIndex, frameIndex, source, position, length, piece, offset);
    System.arraycopy(ZERO_TAG, 0, piece, offset + layout.getCodedBytes(), TAG_BYTES);
  }

  /**
   * Writes the part of a data frame's plaintext that lies from start to before end of the chunk to
   * output, which begins at start. Returns whether the frame was authentic.
   */
  boolean decryptFrame(
      int pieceIndex,
      int frameIndex,
      byte[] source,
      int offset,
      int start,
      int end,
      byte[] output) {
    int position = layout.getPlaintextPosition(pieceIndex, frameIndex);
    int copyStart = Math.max(start, position);
    int copyBytes = Math.min(end, position + layout.plaintextBytes()) - copyStart;
    if (copyBytes == layout.plaintextBytes()) {
      return decryptContent(pieceIndex, frameIndex, source, offset, output, position - start);
    }
    byte[] buffer = STATES.get().frameBuffer;
    if (!decryptContent(pieceIndex, frameIndex, source, offset, buffer, 0)) {
      return false;
    }
    System.arraycopy(buffer, copyStart - position, output, copyStart - start, copyBytes);
    return true;
  }

  /** Writes the header and the stored tags. The piece's stored tags must be zero. */
  void sealPiece(int pieceIndex, byte[] piece, byte[] fingerprintTable) {
    System.arraycopy(prefix, 0, piece, 0, PREFIX_BYTES);
    encryptBytes(
        keys.headerKey(),
        pieceIndex,
        0,
        fingerprintTable,
        0,
        FINGERPRINT_TABLE_BYTES,
        piece,
        PREFIX_BYTES);
    for (int frame = 1; pieceIndex >= DATA_PIECES && frame < layout.getFrameCount(); frame++) {
      int offset = layout.getFrameOffset(frame);
      byte[] tag = computeStoredTag(pieceIndex, frame, piece, offset);
      System.arraycopy(tag, 0, piece, offset + layout.getCodedBytes(), TAG_BYTES);
    }
  }

  /**
   * Returns the fingerprint table of the header that begins source, or null if it is not authentic.
   */
  byte @Nullable [] openHeader(int pieceIndex, byte[] source) {
    byte[] table = new byte[FINGERPRINT_TABLE_BYTES];
    return Arrays.equals(source, 0, PREFIX_BYTES, prefix, 0, PREFIX_BYTES)
            && decryptBytes(
                keys.headerKey(), pieceIndex, 0, source, PREFIX_BYTES, table.length, table, 0)
        ? table
        : null;
  }

  /** Returns whether the bytes at offset are that frame. A header must be at offset 0. */
  boolean authenticateFrame(int pieceIndex, int frameIndex, byte[] source, int offset) {
    if (frameIndex == 0) {
      return openHeader(pieceIndex, source) != null;
    }
    int tagOffset = offset + layout.getCodedBytes();
    byte[] tag = Arrays.copyOfRange(source, tagOffset, tagOffset + TAG_BYTES);
    return pieceIndex < DATA_PIECES
        ? Arrays.equals(tag, ZERO_TAG)
            && decryptContent(pieceIndex, frameIndex, source, offset, STATES.get().frameBuffer, 0)
        : MessageDigest.isEqual(tag, computeStoredTag(pieceIndex, frameIndex, source, offset));
  }

  /** Returns the ciphertext of byteCount zeros under the fingerprint key, and an unused tag. */
  byte[] expandFingerprintKey(int byteCount) {
    byte[] keyStream = new byte[byteCount + TAG_BYTES];
    encryptBytes(keys.fingerprintKey(), 0, 0, new byte[byteCount], 0, byteCount, keyStream, 0);
    return keyStream;
  }

  /** Discards the ciphertext. The JDK encrypts faster than it authenticates associated data. */
  private byte[] computeStoredTag(int pieceIndex, int frameIndex, byte[] source, int offset) {
    byte[] buffer = STATES.get().frameBuffer;
    int length = layout.getCodedBytes();
    encryptBytes(keys.frameKey(), pieceIndex, frameIndex, source, offset, length, buffer, 0);
    return Arrays.copyOfRange(buffer, length, length + TAG_BYTES);
  }

  private boolean decryptContent(
      int pieceIndex, int frameIndex, byte[] source, int offset, byte[] output, int outputOffset) {
    return decryptBytes(
        keys.contentKey(),
        pieceIndex,
        frameIndex,
        source,
        offset,
        layout.plaintextBytes(),
        output,
        outputOffset);
  }

  private static void encryptBytes(
      SecretKey key,
      int pieceIndex,
      int frameIndex,
      byte[] source,
      int offset,
      int length,
      byte[] output,
      int outputOffset) {
    ThreadState state = STATES.get();
    long position = ((long) pieceIndex << Integer.SIZE) | frameIndex;
    try {
      if (position == state.lastEncryptedPosition) {
        // A Cipher rejects consecutive equal nonces, which checking one frame twice requires.
        state.cipher.init(Cipher.ENCRYPT_MODE, key, createNonce(-1, -1));
      }
      state.lastEncryptedPosition = position;
      state.cipher.init(Cipher.ENCRYPT_MODE, key, createNonce(pieceIndex, frameIndex));
      state.cipher.doFinal(source, offset, length, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed for piece " + pieceIndex, e);
    }
  }

  private static boolean decryptBytes(
      SecretKey key,
      int pieceIndex,
      int frameIndex,
      byte[] source,
      int offset,
      int length,
      byte[] output,
      int outputOffset) {
    Cipher cipher = STATES.get().cipher;
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, createNonce(pieceIndex, frameIndex));
      cipher.doFinal(source, offset, length + TAG_BYTES, output, outputOffset);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed for piece " + pieceIndex, e);
    }
  }

  private static GCMParameterSpec createNonce(int pieceIndex, int frameIndex) {
    return new GCMParameterSpec(
        TAG_BYTES * Byte.SIZE,
        ByteBuffer.allocate(3 * Integer.BYTES)
            .putInt(0)
            .putInt(pieceIndex)
            .putInt(frameIndex)
            .array());
  }
}
