package io.wimbrel.gateway.checksum;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;

/** Access to the digests that every JDK provides. */
public final class Digests {
  private Digests() {}

  public static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("JDK lacks the digest algorithm " + algorithm, e);
    }
  }

  public static String finishHex(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  public static String finishBase64(MessageDigest digest) {
    return Base64.getEncoder().encodeToString(digest.digest());
  }
}
