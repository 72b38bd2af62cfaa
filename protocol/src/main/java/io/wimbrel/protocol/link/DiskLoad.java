package io.wimbrel.protocol.link;

import java.nio.ByteBuffer;

/**
 * What a read that misses the page cache would meet on a host's disk.
 *
 * @param backlogNanos the time of the reads that would precede it
 * @param seekNanos the time of a read of no bytes; 0 if unknown
 */
public record DiskLoad(long backlogNanos, long seekNanos) {
  public static final DiskLoad UNKNOWN = new DiskLoad(0, 0);

  /** A hard disk transfers about this many bytes in the time of a seek. */
  public static final int SEEK_BYTES = 1 << 20;

  private static final int ENCODED_BYTES = 2 * Long.BYTES;

  /** Accepts any payload: a host of protocol version 4 sends none. */
  public static DiskLoad decodePayload(byte[] payload) {
    if (payload.length < ENCODED_BYTES) {
      return UNKNOWN;
    }
    ByteBuffer fields = ByteBuffer.wrap(payload);
    return new DiskLoad(Math.max(0, fields.getLong()), Math.max(0, fields.getLong()));
  }

  public byte[] encodePayload() {
    return ByteBuffer.allocate(ENCODED_BYTES).putLong(backlogNanos).putLong(seekNanos).array();
  }

  public double computeReadNanos(long byteCount) {
    return (double) seekNanos * (1 + (double) byteCount / SEEK_BYTES);
  }
}
