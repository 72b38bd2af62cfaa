package io.wimbrel.protocol.piece;

import io.wimbrel.protocol.v1.HostRecord;

/** A host's space in sealed bytes, with the thresholds that hosts and shards share. */
public record HostSpace(long storedBytes, long trashBytes, long freeBytes) {
  private static final int RESERVE_DIVISOR = 20;

  public static HostSpace of(HostRecord host) {
    return new HostSpace(host.getStoredBytes(), host.getTrashBytes(), host.getFreeBytes());
  }

  /** Returns whether any value differs from that of other by more than toleranceBytes. */
  public boolean differsFrom(HostSpace other, long toleranceBytes) {
    return Math.abs(storedBytes - other.storedBytes) > toleranceBytes
        || Math.abs(trashBytes - other.trashBytes) > toleranceBytes
        || Math.abs(freeBytes - other.freeBytes) > toleranceBytes;
  }

  /** Returns the free bytes that only repair may use: 5% of the space that the host really has. */
  public long getReserveBytes() {
    return (storedBytes + trashBytes + freeBytes) / RESERVE_DIVISOR;
  }

  public boolean acceptsUploads() {
    return freeBytes > getReserveBytes();
  }

  /**
   * Returns whether a piece of pieceBytes would use the last 2.5% of the host that uploads may use.
   * A chunk that is safe without the piece leaves that space to them, and gets the reserve once
   * they have used it.
   */
  public boolean defersRoutineRepair(int pieceBytes) {
    return acceptsUploads() && freeBytes - pieceBytes < getReserveBytes() + getReserveBytes() / 2;
  }

  /** Returns whether the host is about to refuse uploads, or already does. */
  public boolean isLow() {
    return freeBytes < 2 * getReserveBytes();
  }

  /**
   * Bounds each value by the host's capacity, so that an untrusted host gains nothing by reporting
   * more. The stored bytes that exceed a lowered capacity remain visible, but can only fall.
   */
  public HostSpace limitTo(HostRecord host) {
    long capacityBytes = host.getCapacityBytes();
    long limitedBytes = Math.clamp(storedBytes, 0, Math.max(capacityBytes, host.getStoredBytes()));
    return new HostSpace(
        limitedBytes,
        Math.clamp(trashBytes, 0, capacityBytes),
        Math.clamp(freeBytes, 0, Math.max(0, capacityBytes - limitedBytes)));
  }
}
