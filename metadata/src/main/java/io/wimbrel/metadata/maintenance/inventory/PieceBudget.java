package io.wimbrel.metadata.maintenance.inventory;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The number of pieces that a pass may change. Half of it is reserved for the hosts in equal
 * shares, so that hosts that list invented garbage cannot stop the collection of the others.
 * Thread-safe.
 */
final class PieceBudget {
  private final long sharePieceCount;
  private final AtomicLong commonPieceCount;
  private final Set<Integer> openedHostIds = ConcurrentHashMap.newKeySet();

  PieceBudget(long maxPieces, int hostCount) {
    sharePieceCount = maxPieces / (2L * Math.max(1, hostCount));
    commonPieceCount = new AtomicLong(maxPieces - sharePieceCount * hostCount);
  }

  /** Only a host's first share has reserved pieces. */
  HostShare openShare(int hostId) {
    return new HostShare(openedHostIds.add(hostId) ? sharePieceCount : 0);
  }

  /** One host's part of the budget. Closing it leaves the rest to other hosts. Not thread-safe. */
  final class HostShare implements AutoCloseable {
    private long remainingCount;

    private HostShare(long reservedCount) {
      remainingCount = reservedCount;
    }

    /** Returns how many pieces, up to maxCount, may be changed. */
    int takePieces(int maxCount) {
      long lackingCount = Math.max(0, maxCount - remainingCount);
      remainingCount +=
          Math.min(
              lackingCount,
              commonPieceCount.getAndUpdate(count -> Math.max(0, count - lackingCount)));
      int takenCount = (int) Math.min(maxCount, remainingCount);
      remainingCount -= takenCount;
      return takenCount;
    }

    void returnPieces(int count) {
      remainingCount += count;
    }

    @Override
    public void close() {
      commonPieceCount.addAndGet(remainingCount);
    }
  }
}
