package io.wimbrel.health;

/**
 * Cached true health, and each level's required caps, by index. An index beyond its array is absent
 * too.
 */
@SuppressWarnings("ArrayRecordComponent")
public record HealthCopy(byte[] chunks, byte[] files, byte[] directories, byte[][] requiredCaps) {
  public static final byte ABSENT = -1;

  static HealthCopy copyState(
      ChunkStates chunks, RequiredCaps requiredCaps, int levelCount, HealthTree tree) {
    byte[] chunkHealth = new byte[Math.toIntExact(chunks.getCapacity())];
    byte[][] caps = new byte[levelCount][chunkHealth.length];
    for (int i = 0; i < chunkHealth.length; i++) {
      for (int level = 0; level < levelCount; level++) {
        caps[level][i] = (byte) requiredCaps.getCap(i, level);
      }
      chunkHealth[i] = chunks.isPresent(i) ? (byte) chunks.getChunkHealth(i) : ABSENT;
    }
    return new HealthCopy(
        chunkHealth,
        tree.copyTrueHealth(NodeTable.FILE),
        tree.copyTrueHealth(NodeTable.DIRECTORY),
        caps);
  }
}
