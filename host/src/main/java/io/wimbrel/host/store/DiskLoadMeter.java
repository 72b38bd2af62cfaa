package io.wimbrel.host.store;

import io.wimbrel.protocol.link.DiskLoad;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Measures the reads that wait for one disk. The time for which any is pending is divided among
 * those that finish, so writes and parallel reads are accounted for. Thread-safe.
 */
public final class DiskLoadMeter {
  private static final double SAMPLE_WEIGHT = 0.05;

  private final LongSupplier clock;

  /** By rank, in bytes, with {@link DiskLoad#SEEK_BYTES} more for each read. */
  private final long[] pendingBytes = new long[RankedQueue.MAINTENANCE_RANK + 1];

  private int pendingCount;
  private long busySinceNanos;
  private double meanBusyNanos;
  private double meanBytes;

  public DiskLoadMeter(LongSupplier clock) {
    this.clock = clock;
  }

  /** Records a read that enters the queue. Returns the action that records its end. */
  public synchronized Runnable beginRead(int rank, long byteCount) {
    if (pendingCount++ == 0) {
      busySinceNanos = clock.getAsLong();
    }
    long weightedBytes = DiskLoad.SEEK_BYTES + byteCount;
    pendingBytes[rank] += weightedBytes;
    return () -> finishRead(rank, weightedBytes);
  }

  private synchronized void finishRead(int rank, long weightedBytes) {
    long nowNanos = clock.getAsLong();
    // Both means start at 0, so their ratio has no bias toward the first sample.
    meanBusyNanos += SAMPLE_WEIGHT * (nowNanos - busySinceNanos - meanBusyNanos);
    meanBytes += SAMPLE_WEIGHT * (weightedBytes - meanBytes);
    busySinceNanos = nowNanos;
    pendingBytes[rank] -= weightedBytes;
    pendingCount--;
  }

  /** Returns the load that a new read of this rank would meet. */
  public synchronized DiskLoad computeLoad(int rank) {
    if (meanBytes == 0) {
      return DiskLoad.UNKNOWN;
    }
    double nanosPerByte = meanBusyNanos / meanBytes;
    long backlogBytes = pendingCount == 0 ? 0 : Arrays.stream(pendingBytes, 0, rank + 1).sum();
    return new DiskLoad(
        (long) (backlogBytes * nanosPerByte), (long) (DiskLoad.SEEK_BYTES * nanosPerByte));
  }
}
