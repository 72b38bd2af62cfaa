package io.wimbrel.transfer.host;

/** The direction of a piece transfer. Each has its own bandwidth at a host. */
public enum Direction {
  READ,
  WRITE
}
