package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A keyed hash of sub-blocks that is linear over GF(2^8), so the code relates fingerprints as it
 * relates sub-blocks. While the key is secret, two different sub-blocks collide with a probability
 * of at most 2^-72 + 2^-128. See journal/piece-format-2.md.
 *
 * <p>A random matrix first reduces the sub-block, cut into rows, to 9 rows. The fingerprint is the
 * sum of their bytes, each times its own random vector of 16 elements.
 */
final class Fingerprinter {
  static final int FINGERPRINT_BYTES = 2 * Long.BYTES;

  private static final int MAX_ROW_BYTES = 256;
  private static final int DIGEST_ROW_COUNT = 9;

  private final int subBlockBytes;
  private final int rowBytes;
  private final int rowCount;
  private final RowMultiplier multiplier;

  /** The random vectors, as two words each. */
  private final long[] weights;

  /** The key must have at least {@link #getKeyBytes} bytes. */
  Fingerprinter(CodingKernel kernel, byte[] key, int subBlockBytes) {
    this.subBlockBytes = subBlockBytes;
    rowBytes = Math.min(subBlockBytes, MAX_ROW_BYTES);
    rowCount = Math.ceilDiv(subBlockBytes, rowBytes);
    byte[] matrix = new byte[DIGEST_ROW_COUNT * rowCount];
    weights = new long[2 * DIGEST_ROW_COUNT * rowBytes];
    ByteBuffer.wrap(key).get(matrix).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(weights);
    multiplier = kernel.prepareMatrix(matrix, rowCount);
  }

  static int getKeyBytes(int subBlockBytes) {
    int rowBytes = Math.min(subBlockBytes, MAX_ROW_BYTES);
    return DIGEST_ROW_COUNT
        * (Math.ceilDiv(subBlockBytes, rowBytes) + rowBytes * FINGERPRINT_BYTES);
  }

  /** Returns the concatenated fingerprints of subBlocks. */
  byte[] computeFingerprints(Rows subBlocks) {
    ByteBuffer fingerprints =
        ByteBuffer.allocate(subBlocks.getCount() * FINGERPRINT_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    byte[] digest = new byte[DIGEST_ROW_COUNT * rowBytes];
    Rows digestRows = Rows.splitArray(digest, 0, rowBytes, DIGEST_ROW_COUNT);
    for (int index = 0; index < subBlocks.getCount(); index++) {
      int offset = subBlocks.offsets()[index];
      Rows rows = Rows.splitArray(subBlocks.arrays()[index], offset, rowBytes, rowCount);
      // The last row overlaps its predecessor.
      rows.offsets()[rowCount - 1] = offset + subBlockBytes - rowBytes;
      multiplier.multiplyRows(rows, digestRows, 0, rowBytes);
      appendWeightedSum(digest, fingerprints);
    }
    return fingerprints.array();
  }

  /** Sums the weights of equal bytes first, so that only 8 doublings remain of the products. */
  private void appendWeightedSum(byte[] digest, ByteBuffer fingerprints) {
    long[] sums = new long[2 * 256];
    for (int position = 0; position < digest.length; position++) {
      int index = 2 * (digest[position] & 0xff);
      sums[index] ^= weights[2 * position];
      sums[index + 1] ^= weights[2 * position + 1];
    }
    for (int word = 0; word < 2; word++) {
      long result = 0;
      for (int bit = 0x80; bit > 0; bit >>= 1) {
        result = doubleElements(result);
        for (int index = word; index < 2 * bit; index += 2) {
          result ^= sums[2 * bit + index];
          sums[index] ^= sums[2 * bit + index];
        }
      }
      fingerprints.putLong(result);
    }
  }

  private static long doubleElements(long elements) {
    long highBits = elements & 0x8080808080808080L;
    return ((elements ^ highBits) << 1) ^ ((highBits >>> 7) * (GaloisField.POLYNOMIAL & 0xff));
  }
}
