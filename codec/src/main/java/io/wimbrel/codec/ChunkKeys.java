package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The keys that derive from a product-matrix chunk's key, id and length. */
record ChunkKeys(
    SecretKey contentKey, SecretKey frameKey, SecretKey headerKey, SecretKey fingerprintKey) {
  static final int KEY_BYTES = 32;

  private static final byte[] LABEL = "wimbrel chunk keys v2".getBytes(StandardCharsets.US_ASCII);

  static ChunkKeys deriveKeys(byte[] chunkKey, long chunkId, int chunkLength) {
    byte[] context =
        ByteBuffer.allocate(LABEL.length + Long.BYTES + Integer.BYTES)
            .put(LABEL)
            .putLong(chunkId)
            .putInt(chunkLength)
            .array();
    byte[] keys = expandKey(chunkKey, context, 4 * KEY_BYTES);
    return new ChunkKeys(
        new SecretKeySpec(keys, 0, KEY_BYTES, "AES"),
        new SecretKeySpec(keys, KEY_BYTES, KEY_BYTES, "AES"),
        new SecretKeySpec(keys, 2 * KEY_BYTES, KEY_BYTES, "AES"),
        new SecretKeySpec(keys, 3 * KEY_BYTES, KEY_BYTES, "AES"));
  }

  static byte[] expandKey(byte[] key, byte[] context, int byteCount) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(
              HKDFParameterSpec.expandOnly(new SecretKeySpec(key, "Generic"), context, byteCount));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no HKDF-SHA256", e);
    }
  }
}
