package io.wimbrel.gateway.checksum;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, the AWS CLI's default checksum, which the JDK lacks. Uses slicing-by-8. */
final class Crc64Nvme implements Checksum {
  static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
  private static final long[] TABLE = createTable();

  private long state = -1;

  /** Entry 256 * n + b is the remainder of byte b followed by n zero bytes. */
  private static long[] createTable() {
    long[] table = new long[8 * 256];
    for (int index = 0; index < table.length; index++) {
      long remainder = index < 256 ? index : table[index - 256];
      for (int bit = 0; bit < 8; bit++) {
        remainder = (remainder >>> 1) ^ (-(remainder & 1) & REFLECTED_POLYNOMIAL);
      }
      table[index] = remainder;
    }
    return table;
  }

  @Override
  public void update(int value) {
    state = TABLE[(int) (state ^ value) & 0xFF] ^ (state >>> 8);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    long remainder = state;
    while (input.remaining() >= Long.BYTES) {
      long word = remainder ^ input.getLong();
      remainder = 0;
      for (int slice = 0; slice < 8; slice++) {
        remainder ^= TABLE[256 * (7 - slice) + ((int) (word >>> (8 * slice)) & 0xFF)];
      }
    }
    state = remainder;
    while (input.hasRemaining()) {
      update(input.get());
    }
  }

  @Override
  public long getValue() {
    return ~state;
  }

  @Override
  public void reset() {
    state = -1;
  }
}
