package io.wimbrel.gateway.http;

/** A range of an object's bytes. */
public record ByteRange(long offset, long length) {
  public static final ByteRange FIRST_BYTE = new ByteRange(0, 1);

  public long getEnd() {
    return offset + length;
  }
}
