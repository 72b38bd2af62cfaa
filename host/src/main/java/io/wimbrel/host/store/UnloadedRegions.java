package io.wimbrel.host.store;

import java.util.BitSet;

/**
 * The regions of a segment that this process has neither written through the page cache nor loaded
 * into it. It is a hint for small reads: a failed non-blocking read would start disk I/O on the
 * event loop, and some file systems have no such reads. Thread-safe.
 */
final class UnloadedRegions {
  static final int REGION_BYTES = 64 << 10;

  /** Copied on write. */
  private volatile BitSet regions = new BitSet();

  /** Returns whether an unloaded region holds a byte from startOffset to endOffset, exclusive. */
  boolean intersectsRange(long startOffset, long endOffset) {
    for (int region = getStartRegion(startOffset); region < getEndRegion(endOffset); region++) {
      if (regions.get(region)) {
        return true;
      }
    }
    return false;
  }

  /** Sets the state of every region that holds a byte from startOffset to endOffset, exclusive. */
  synchronized void markRange(long startOffset, long endOffset, boolean unloaded) {
    BitSet updated = (BitSet) regions.clone();
    updated.set(getStartRegion(startOffset), getEndRegion(endOffset), unloaded);
    regions = updated;
  }

  private static int getStartRegion(long startOffset) {
    return (int) (startOffset / REGION_BYTES);
  }

  private static int getEndRegion(long endOffset) {
    return (int) Math.ceilDiv(endOffset, REGION_BYTES);
  }
}
