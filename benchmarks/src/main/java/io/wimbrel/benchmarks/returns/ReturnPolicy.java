package io.wimbrel.benchmarks.returns;

/** What a repair does with the pieces of offline hosts. */
public enum ReturnPolicy {
  /** Erases their locations. */
  DISCARD(30, 0),
  /** As DISCARD, but a safe chunk waits an hour for its repair. */
  DELAY(30, 0),
  /** Knows which hosts return, and counts their pieces while the chunk is safe. */
  ORACLE(30, 0),
  /** Rebuilds the same indexes, and keeps the old locations beside the new ones. */
  SECOND_LOCATION(40, Integer.MAX_VALUE),
  /** Production: builds other indexes, and keeps the old ones. */
  NEW_INDEXES(ChunkPopulation.SCHEME.getMaxPieces(), 6 * 60),
  NEW_INDEXES_MAX_35(35, 6 * 60),
  NEW_INDEXES_MAX_62(62, 6 * 60),
  NEW_INDEXES_TIMEOUT_1H(40, 60),
  NEW_INDEXES_TIMEOUT_24H(40, 24 * 60),
  NEW_INDEXES_NO_TIMEOUT(40, Integer.MAX_VALUE);

  final int maxLocations;

  /** After this absence, a host's locations are the first that repairs erase. */
  final long returnTimeoutMinutes;

  ReturnPolicy(int maxLocations, long returnTimeoutMinutes) {
    this.maxLocations = maxLocations;
    this.returnTimeoutMinutes = returnTimeoutMinutes;
  }
}
