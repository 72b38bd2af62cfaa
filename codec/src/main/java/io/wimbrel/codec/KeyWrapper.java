package io.wimbrel.codec;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** Generates chunk keys, and protects them with AES Key Wrap (RFC 3394). Thread-safe. */
final class KeyWrapper {
  /** A cluster has one master key, which has this version. */
  private static final int MASTER_KEY_VERSION = 1;

  private static final byte[] LABEL = "wimbrel key wrap v2".getBytes(StandardCharsets.US_ASCII);

  private final SecretKey wrappingKey;

  KeyWrapper(byte[] masterKey) {
    wrappingKey =
        new SecretKeySpec(ChunkKeys.expandKey(masterKey, LABEL, ChunkKeys.KEY_BYTES), "AES");
  }

  WrappedKey generateKey() {
    byte[] chunkKey = new byte[ChunkKeys.KEY_BYTES];
    RandomBytes.fillRange(chunkKey, 0, chunkKey.length);
    try {
      return new WrappedKey(applyCipher(Cipher.ENCRYPT_MODE, chunkKey), MASTER_KEY_VERSION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES Key Wrap failed", e);
    }
  }

  byte[] unwrapKey(long chunkId, WrappedKey key) {
    if (key.masterKeyVersion() != MASTER_KEY_VERSION) {
      throw new IllegalArgumentException(
          "key_version of chunk %016x must be %d, but was %d"
              .formatted(chunkId, MASTER_KEY_VERSION, key.masterKeyVersion()));
    }
    try {
      return applyCipher(Cipher.DECRYPT_MODE, key.bytes());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "wrapped_key of chunk %016x is damaged, or was not wrapped by this master key"
              .formatted(chunkId),
          e);
    }
  }

  private byte[] applyCipher(int mode, byte[] input) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, wrappingKey);
    return cipher.doFinal(input);
  }
}
