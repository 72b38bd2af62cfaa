package io.wimbrel.codec;

import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;

/** Cryptographic random bytes, buffered per thread so that a nonce takes no lock. */
public final class RandomBytes {
  private static final ThreadLocal<RandomBytes> INSTANCES =
      ThreadLocal.withInitial(RandomBytes::new);

  private final SecureRandom generator;
  private final byte[] buffer = new byte[2048];
  private int position = buffer.length;

  private RandomBytes() {
    try {
      generator = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK provides no DRBG SecureRandom", e);
    }
  }

  public static void fillRange(byte[] destination, int offset, int length) {
    RandomBytes instance = INSTANCES.get();
    for (int index = offset; index < offset + length; index++) {
      destination[index] = instance.takeByte();
    }
  }

  private byte takeByte() {
    if (position == buffer.length) {
      generator.nextBytes(buffer);
      position = 0;
    }
    return buffer[position++];
  }
}
