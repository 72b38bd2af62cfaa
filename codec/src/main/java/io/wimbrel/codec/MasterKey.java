package io.wimbrel.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** One version of the master key, which derives or wraps the keys of chunks. Thread-safe. */
public final class MasterKey {
  public static final int KEY_BYTES = 32;
  public static final int SALT_BYTES = 16;
  public static final int WRAPPED_KEY_BYTES = 40;
  public static final int FIRST_VERSION = 1;

  /** A backup's header has 16 bits for the version. */
  private static final int MAX_VERSION = 1 << 16;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final byte[] CHUNK_KEY_LABEL = "wimbrel piece key v1".getBytes(US_ASCII);
  private static final byte[] WRAPPING_LABEL = "wimbrel key wrap v2".getBytes(US_ASCII);
  private static final byte[] HOST_SECRET_LABEL = "wimbrel host secret".getBytes(US_ASCII);

  private final int version;
  private final byte[] bytes;

  /** Has absorbed the key; only its clones are updated. */
  private final Mac macPrototype;

  /** Initializing a cipher costs more than using it, so both are shared under their own locks. */
  private final Cipher wrapper;

  private final Cipher unwrapper;

  public MasterKey(int version, byte[] bytes) {
    if (version < FIRST_VERSION || version > MAX_VERSION || bytes.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          "a master key must have a version from %d to %d and %d bytes, but had version %d and %d bytes"
              .formatted(FIRST_VERSION, MAX_VERSION, KEY_BYTES, version, bytes.length));
    }
    this.version = version;
    this.bytes = bytes.clone();
    var wrappingKey =
        new SecretKeySpec(ChunkKeys.expandKey(bytes, WRAPPING_LABEL, KEY_BYTES), "AES");
    try {
      macPrototype = Mac.getInstance(MAC_ALGORITHM);
      macPrototype.init(new SecretKeySpec(bytes, MAC_ALGORITHM));
      wrapper = Cipher.getInstance("AES/KW/NoPadding");
      wrapper.init(Cipher.ENCRYPT_MODE, wrappingKey);
      unwrapper = Cipher.getInstance(wrapper.getAlgorithm());
      unwrapper.init(Cipher.DECRYPT_MODE, wrappingKey);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM + " or AES Key Wrap", e);
    }
  }

  public int getVersion() {
    return version;
  }

  public byte[] getBytes() {
    return bytes.clone();
  }

  /** Returns a value that identifies the key, and reveals nothing about it. */
  public long computeId() {
    return ByteBuffer.wrap(createMac().doFinal("key id".getBytes(StandardCharsets.UTF_16LE)))
        .getLong();
  }

  public byte[] deriveChunkKey(byte[] salt) {
    Mac mac = createMac();
    mac.update(CHUNK_KEY_LABEL);
    return mac.doFinal(salt);
  }

  /** Returns the secret of the host that has identity and importedSecretHash. */
  public byte[] deriveHostSecret(byte[] identity, byte[] importedSecretHash) {
    Mac mac = createMac();
    mac.update(HOST_SECRET_LABEL);
    mac.update(identity);
    return mac.doFinal(importedSecretHash);
  }

  /** Encrypts chunkKey with AES Key Wrap (RFC 3394). */
  public byte[] wrapKey(byte[] chunkKey) {
    try {
      synchronized (wrapper) {
        return wrapper.doFinal(chunkKey);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES Key Wrap failed", e);
    }
  }

  /** Throws IllegalArgumentException unless this key wrapped wrappedKey. */
  public byte[] unwrapKey(long chunkId, byte[] wrappedKey) {
    try {
      // The JDK throws unchecked exceptions for the shortest inputs.
      if (wrappedKey.length != WRAPPED_KEY_BYTES) {
        throw new IllegalBlockSizeException("length " + wrappedKey.length);
      }
      synchronized (unwrapper) {
        return unwrapper.doFinal(wrappedKey);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "wrapped_key of chunk %016x is damaged, or was not wrapped by this master key"
              .formatted(chunkId),
          e);
    }
  }

  private Mac createMac() {
    try {
      return (Mac) macPrototype.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " of this JDK is not cloneable", e);
    }
  }
}
