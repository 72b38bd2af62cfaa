package io.wimbrel.host.store;

import io.wimbrel.protocol.link.DiskLoad;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the reads that wait for one disk. The time for which any is pending is divided among
 * those that finish, so writes and parallel reads are accounted for. Thread-safe.
 */
public final class DiskLoadMeter {
  private static final double SAMPLE_WEIGHT = 0.05;

  /** Otherwise one slow read would keep repairs away from a host whose other pieces are cached. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier clock;

  /** By rank, in bytes, with {@link DiskLoad#SEEK_BYTES} more for each read. */
  private final long[] pendingBytes = new long[RankedQueue.MAINTENANCE_RANK + 1];

  private int pendingCount;

  /** When the last read finished, or a later one found the disk idle. */
  private long sampleStartNanos;

  private double meanBusyNanos;
  private double meanBytes;

  public DiskLoadMeter(LongSupplier clock) {
    this.clock = clock;
  }

  /** Records a read that enters the queue. Returns the action that records its end. */
  public synchronized Runnable beginRead(int rank, long byteCount) {
    expireSamples();
    if (pendingCount++ == 0) {
      sampleStartNanos = clock.getAsLong();
    }
    long weightedBytes = DiskLoad.SEEK_BYTES + byteCount;
    pendingBytes[rank] += weightedBytes;
    return () -> finishRead(rank, weightedBytes);
  }

  private synchronized void finishRead(int rank, long weightedBytes) {
    long nowNanos = clock.getAsLong();
    // Both means start at 0, so their ratio has no bias toward the first sample.
    meanBusyNanos += SAMPLE_WEIGHT * (nowNanos - sampleStartNanos - meanBusyNanos);
    meanBytes += SAMPLE_WEIGHT * (weightedBytes - meanBytes);
    sampleStartNanos = nowNanos;
    pendingBytes[rank] -= weightedBytes;
    pendingCount--;
  }

  /** Returns the load that a new read of this rank would meet; unknown on an idle disk. */
  public synchronized DiskLoad computeLoad(int rank) {
    expireSamples();
    if (meanBytes == 0) {
      return DiskLoad.UNKNOWN;
    }
    double nanosPerByte = meanBusyNanos / meanBytes;
    long backlogBytes = pendingCount == 0 ? 0 : Arrays.stream(pendingBytes, 0, rank + 1).sum();
    return new DiskLoad(
        (long) (backlogBytes * nanosPerByte), (long) (DiskLoad.SEEK_BYTES * nanosPerByte));
  }

  private void expireSamples() {
    if (pendingCount == 0 && clock.getAsLong() - sampleStartNanos > MAX_IDLE_NANOS) {
      meanBusyNanos = 0;
      meanBytes = 0;
    }
  }
}
