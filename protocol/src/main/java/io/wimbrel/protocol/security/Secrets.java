package io.wimbrel.protocol.security;

import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.Subscriber;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;

/** Generates unpredictable values. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  public static String generateHex(int byteCount) {
    return HexFormat.of().formatHex(generateBytes(byteCount));
  }

  /** Returns a new S3 key pair. */
  public static AccessKey.Builder generateAccessKey() {
    return AccessKey.newBuilder()
        .setAccessKeyId("WB" + generateHex(9).toUpperCase(Locale.ROOT))
        .setSecretAccessKey(generateHex(20))
        .setCreatedAtMs(System.currentTimeMillis());
  }

  /** Returns a subscriber record with a new S3 key pair. */
  public static Subscriber generateSubscriber(String name) {
    AccessKey.Builder key = generateAccessKey();
    return Subscriber.newBuilder()
        .setName(name)
        .setAccessKeyId(key.getAccessKeyId())
        .setSecretAccessKey(key.getSecretAccessKey())
        .setCreatedAtMs(key.getCreatedAtMs())
        .build();
  }
}
