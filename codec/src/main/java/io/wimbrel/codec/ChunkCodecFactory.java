package io.wimbrel.codec;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Creates codecs. A chunk's keys follow from the master key and its salt or wrapped key. */
public final class ChunkCodecFactory {
  public static final int SALT_BYTES = 16;

  private static final int MASTER_KEY_BYTES = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final byte[] KEY_LABEL =
      "wimbrel piece key v1".getBytes(StandardCharsets.US_ASCII);

  private final ErasureScheme scheme;
  private final ReedSolomon code;
  private final KeyWrapper keyWrapper;

  /** Has absorbed the key and the label; only its clones are updated. */
  private final Mac macPrototype;

  public ChunkCodecFactory(ErasureScheme scheme, byte[] masterKey) {
    if (masterKey.length != MASTER_KEY_BYTES) {
      throw new IllegalArgumentException(
          "masterKey must have %d bytes, but had %d".formatted(MASTER_KEY_BYTES, masterKey.length));
    }
    this.scheme = scheme;
    keyWrapper = new KeyWrapper(masterKey);
    code = ReedSolomon.createVectorized(scheme);
    try {
      macPrototype = Mac.getInstance(MAC_ALGORITHM);
      macPrototype.init(new SecretKeySpec(masterKey, MAC_ALGORITHM));
      macPrototype.update(KEY_LABEL);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no " + MAC_ALGORITHM, e);
    }
  }

  public ReedSolomonCodec createCodec(long chunkId, byte[] salt, int chunkLength) {
    try {
      byte[] key = ((Mac) macPrototype.clone()).doFinal(salt);
      return new ReedSolomonCodec(
          scheme, code, new SecretKeySpec(key, "AES"), chunkId, chunkLength);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " of this JDK is not cloneable", e);
    }
  }

  /** Returns a new key for a product-matrix chunk. It must encode only one plaintext. */
  public WrappedKey generateKey() {
    return keyWrapper.generateKey();
  }

  /**
   * Returns the codec of a product-matrix chunk.
   *
   * @throws IllegalArgumentException if this master key did not wrap key
   */
  public ChunkCodec createCodec(long chunkId, WrappedKey key, int chunkLength) {
    return new ProductMatrixCodec(
        VectorKernels.PREFERRED, keyWrapper.unwrapKey(chunkId, key), chunkId, chunkLength);
  }
}
