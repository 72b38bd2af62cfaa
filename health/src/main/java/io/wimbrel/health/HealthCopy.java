package io.wimbrel.health;

/**
 * Cached true health, and each chunk's required provider cap, by index. An index beyond its array
 * is absent too.
 */
@SuppressWarnings("ArrayRecordComponent")
public record HealthCopy(byte[] chunks, byte[] files, byte[] directories, byte[] requiredCaps) {
  public static final byte ABSENT = -1;
}
