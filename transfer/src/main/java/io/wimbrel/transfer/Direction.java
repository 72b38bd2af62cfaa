package io.wimbrel.transfer;

/** The direction of a piece transfer. Each has its own bandwidth at a host. */
enum Direction {
  READ,
  WRITE
}
