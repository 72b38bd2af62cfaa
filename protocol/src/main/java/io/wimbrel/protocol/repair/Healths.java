package io.wimbrel.protocol.repair;

/** Special health values of the repair protocol. */
public final class Healths {
  /** The minimum of no chunks, or a chunk that is not waiting. It exceeds every real health. */
  public static final int NONE = 255;

  /** The rank of a chunk to recode. It also exceeds every real health, and is a valid priority. */
  public static final int RECODING = 63;

  private Healths() {}
}
