package io.wimbrel.gateway.http;

/** A range of an object's bytes. */
public record ByteRange(long offset, long length) {
  public long getEnd() {
    return offset + length;
  }
}
