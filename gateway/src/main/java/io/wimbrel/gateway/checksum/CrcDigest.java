package io.wimbrel.gateway.checksum;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.Checksum;

/** Presents a reflected CRC as a digest whose result is big-endian. */
final class CrcDigest extends MessageDigest {
  private final Checksum checksum;
  private final int widthBytes;
  private final long reflectedPolynomial;

  CrcDigest(Checksum checksum, int widthBytes, long reflectedPolynomial) {
    super("CRC");
    this.checksum = checksum;
    this.widthBytes = widthBytes;
    this.reflectedPolynomial = reflectedPolynomial;
  }

  /** Returns the CRC of a concatenation: first * x^(8 * secondLength) + second. */
  byte[] combineChecksums(byte[] first, byte[] second, long secondLength) {
    long product = new BigInteger(1, first).longValue();
    long power = getUnitPolynomial() >>> 8;
    for (long exponent = secondLength; exponent != 0; exponent >>>= 1) {
      if ((exponent & 1) != 0) {
        product = multiplyPolynomials(product, power);
      }
      power = multiplyPolynomials(power, power);
    }
    return toBytes(product ^ new BigInteger(1, second).longValue());
  }

  private long getUnitPolynomial() {
    return 1L << (8 * widthBytes - 1);
  }

  private long multiplyPolynomials(long left, long right) {
    long product = 0;
    long shifted = right;
    for (long term = getUnitPolynomial(); term != 0; term >>>= 1) {
      if ((left & term) != 0) {
        product ^= shifted;
      }
      shifted = (shifted >>> 1) ^ (-(shifted & 1) & reflectedPolynomial);
    }
    return product;
  }

  private byte[] toBytes(long value) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - widthBytes, Long.BYTES);
  }

  @Override
  protected void engineUpdate(byte value) {
    checksum.update(value);
  }

  @Override
  protected void engineUpdate(byte[] bytes, int offset, int length) {
    checksum.update(bytes, offset, length);
  }

  @Override
  protected int engineGetDigestLength() {
    return widthBytes;
  }

  @Override
  protected byte[] engineDigest() {
    byte[] result = toBytes(checksum.getValue());
    checksum.reset();
    return result;
  }

  @Override
  protected void engineReset() {
    checksum.reset();
  }
}
