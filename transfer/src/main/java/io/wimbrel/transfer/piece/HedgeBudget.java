package io.wimbrel.transfer.piece;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The one limit on hedging: duplicate requests for a fixed fraction of the useful bytes.
 * Thread-safe.
 */
public final class HedgeBudget {
  private static final int USEFUL_BYTES_PER_HEDGED_BYTE = 25;
  private static final long BURST_BYTES = 8 << 20;

  private final AtomicLong availableBytes = new AtomicLong(BURST_BYTES);

  void recordUsefulBytes(long byteCount) {
    availableBytes.updateAndGet(
        available -> Math.min(BURST_BYTES, available + byteCount / USEFUL_BYTES_PER_HEDGED_BYTE));
  }

  boolean trySpendBytes(int byteCount) {
    return availableBytes.getAndUpdate(
            available -> available < byteCount ? available : available - byteCount)
        >= byteCount;
  }
}
