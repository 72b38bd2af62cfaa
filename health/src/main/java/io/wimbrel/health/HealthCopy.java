package io.wimbrel.health;

/** Cached true health by index. An index beyond its array is absent too. */
@SuppressWarnings("ArrayRecordComponent")
public record HealthCopy(byte[] chunks, byte[] files, byte[] directories) {
  public static final byte ABSENT = -1;
}
