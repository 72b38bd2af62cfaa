package io.wimbrel.codec;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is exclusive or. */
final class GaloisField {
  static final int POLYNOMIAL = 0x11d;
  private static final int GROUP_ORDER = 255;
  private static final int[] POWERS = new int[GROUP_ORDER];
  private static final int[] LOGARITHMS = new int[256];
  private static final byte[] PRODUCTS = new byte[256 * 256];

  static {
    int value = 1;
    for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
      POWERS[exponent] = value;
      LOGARITHMS[value] = exponent;
      value <<= 1;
      if (value > 0xff) {
        value ^= POLYNOMIAL;
      }
    }
    for (int left = 1; left < 256; left++) {
      for (int right = 1; right < 256; right++) {
        PRODUCTS[left << 8 | right] = (byte) getPower(LOGARITHMS[left] + LOGARITHMS[right]);
      }
    }
  }

  private GaloisField() {}

  /** Returns the base 2 logarithm of a nonzero element. */
  static int getLogarithm(int element) {
    return LOGARITHMS[element];
  }

  /** Returns 2 raised to exponent, which may be negative. */
  static int getPower(int exponent) {
    return POWERS[Math.floorMod(exponent, GROUP_ORDER)];
  }

  static int multiplyElements(int left, int right) {
    return PRODUCTS[left << 8 | right] & 0xff;
  }

  static int invertElement(int element) {
    return getPower(-LOGARITHMS[element]);
  }

  /** Adds factor times length elements of source to those of sum. */
  static void addMultiple(
      int factor, byte[] source, int sourceOffset, byte[] sum, int sumOffset, int length) {
    int tableOffset = factor << 8;
    for (int index = 0; index < length; index++) {
      sum[sumOffset + index] ^= PRODUCTS[tableOffset + (source[sourceOffset + index] & 0xff)];
    }
  }
}
