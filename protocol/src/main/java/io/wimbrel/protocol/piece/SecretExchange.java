package io.wimbrel.protocol.piece;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.CorruptedFrameException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.ProviderException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.KEM;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a host's new secrets for a key pair that the host uses once, so that an observer who has
 * the connection's secret does not learn them. Invalid input throws CorruptedFrameException.
 */
public final class SecretExchange {
  private static final int ENCAPSULATION_BYTES = 32;
  private static final int WRAP_OVERHEAD_BYTES = 8;
  private static final int MAX_SECRET_COUNT = 2;
  static final int MAX_PAYLOAD_BYTES =
      ENCAPSULATION_BYTES
          + WRAP_OVERHEAD_BYTES
          + MAX_SECRET_COUNT * HostIdentities.SECRET_KEY_BYTES;

  private static final String CURVE = "X25519";
  private static final String KEM_ALGORITHM = "DHKEM";

  private final KeyPair keyPair;

  /** Begins an exchange on a host. */
  public SecretExchange() {
    try {
      keyPair = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no " + CURVE, e);
    }
  }

  public byte[] getPublicKey() {
    return keyPair.getPublic().getEncoded();
  }

  /** Returns the payload of a REPLACE_SECRETS request. */
  public static byte[] sealSecrets(byte[] publicKey, List<ByteString> secrets) {
    try {
      KEM.Encapsulated encapsulated =
          KEM.getInstance(KEM_ALGORITHM)
              .newEncapsulator(
                  KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(publicKey)))
              .encapsulate();
      return Bytes.concat(
          encapsulated.encapsulation(),
          createCipher(Cipher.ENCRYPT_MODE, encapsulated.key())
              .doFinal(ByteString.copyFrom(secrets).toByteArray()));
    } catch (GeneralSecurityException | ProviderException e) {
      throw new CorruptedFrameException("the host's public key is invalid", e);
    }
  }

  /** Returns nothing if payload was sealed for another exchange. */
  public Optional<List<ByteString>> openSecrets(byte[] payload) {
    int secretBytes = payload.length - ENCAPSULATION_BYTES - WRAP_OVERHEAD_BYTES;
    if (secretBytes <= 0 || secretBytes % HostIdentities.SECRET_KEY_BYTES != 0) {
      throw new CorruptedFrameException(
          "the payload must hold whole secrets, but had " + payload.length + " bytes");
    }
    try {
      SecretKey key =
          KEM.getInstance(KEM_ALGORITHM)
              .newDecapsulator(keyPair.getPrivate())
              .decapsulate(Arrays.copyOf(payload, ENCAPSULATION_BYTES));
      return Optional.of(
          splitSecrets(
              createCipher(Cipher.DECRYPT_MODE, key)
                  .doFinal(payload, ENCAPSULATION_BYTES, payload.length - ENCAPSULATION_BYTES)));
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  private static List<ByteString> splitSecrets(byte[] bytes) {
    int length = HostIdentities.SECRET_KEY_BYTES;
    return IntStream.range(0, bytes.length / length)
        .mapToObj(index -> ByteString.copyFrom(bytes, index * length, length))
        .toList();
  }

  private static Cipher createCipher(int mode, SecretKey sharedSecret)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, new SecretKeySpec(sharedSecret.getEncoded(), "AES"));
    return cipher;
  }
}
