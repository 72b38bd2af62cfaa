package io.wimbrel.metadata.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.security.Secrets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Seals or opens the records of one backup file, in order. The nonce is the record number. */
final class BackupCipher {
  static final int HEADER_BYTES = 64;

  private static final byte[] MAGIC = "WMBRLBAK".getBytes(UTF_8);
  private static final int FORMAT_VERSION = 1;
  private static final int SALT_BYTES = 32;
  private static final int KEY_BYTES = 32;
  private static final int KEY_CHECK_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;

  private final byte[] header = new byte[HEADER_BYTES];
  private final SecretKey key;
  private long recordNumber;

  /** Looks up the master key that a header names. */
  interface KeySource {
    MasterKey fetchKey(int version) throws IOException;
  }

  private BackupCipher(MasterKey masterKey, byte[] salt) {
    byte[] derived;
    try {
      derived =
          KDF.getInstance("HKDF-SHA256")
              .deriveData(
                  HKDFParameterSpec.ofExtract()
                      .addIKM(masterKey.getBytes())
                      .addSalt(salt)
                      .thenExpand(
                          "wimbrel metadata backup".getBytes(UTF_8), KEY_BYTES + KEY_CHECK_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HKDF-SHA256 is unavailable", e);
    }
    key = new SecretKeySpec(derived, 0, KEY_BYTES, "AES");
    ByteBuffer.wrap(header)
        .put(MAGIC)
        .putChar((char) (masterKey.getVersion() - MasterKey.FIRST_VERSION))
        .putChar((char) FORMAT_VERSION)
        .put(salt)
        .put(derived, KEY_BYTES, KEY_CHECK_BYTES)
        .putInt(computeChecksum(header));
  }

  static BackupCipher createCipher(MasterKey masterKey) {
    return new BackupCipher(masterKey, Secrets.generateBytes(SALT_BYTES));
  }

  /** Throws IllegalArgumentException that distinguishes a damaged header from a wrong key. */
  static BackupCipher parseHeader(KeySource keys, byte[] header) throws IOException {
    if (header.length < HEADER_BYTES
        || !Arrays.equals(MAGIC, Arrays.copyOf(header, MAGIC.length))) {
      throw new IllegalArgumentException("it does not start with the header of a metadata backup");
    }
    ByteBuffer fields = ByteBuffer.wrap(header).position(MAGIC.length);
    if (fields.getInt(CHECKSUM_OFFSET) != computeChecksum(header)) {
      throw new IllegalArgumentException("it is damaged: the header checksum does not match");
    }
    int keyVersion = MasterKey.FIRST_VERSION + fields.getChar();
    int version = fields.getChar();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "its format version must be %d, but was %d".formatted(FORMAT_VERSION, version));
    }
    byte[] salt = new byte[SALT_BYTES];
    fields.get(salt);
    var cipher = new BackupCipher(keys.fetchKey(keyVersion), salt);
    if (!MessageDigest.isEqual(cipher.header, header)) {
      throw new IllegalArgumentException("it was written with a different master key");
    }
    return cipher;
  }

  byte[] getHeader() {
    return header.clone();
  }

  byte[] sealRecord(byte[] plaintext) throws GeneralSecurityException {
    return transformRecord(Cipher.ENCRYPT_MODE, plaintext);
  }

  byte[] openRecord(byte[] ciphertext) throws GeneralSecurityException {
    return transformRecord(Cipher.DECRYPT_MODE, ciphertext);
  }

  private static int computeChecksum(byte[] header) {
    return Hashing.crc32c().hashBytes(header, 0, CHECKSUM_OFFSET).asInt();
  }

  private byte[] transformRecord(int mode, byte[] input) throws GeneralSecurityException {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(recordNumber++).array();
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return cipher.doFinal(input);
  }
}
