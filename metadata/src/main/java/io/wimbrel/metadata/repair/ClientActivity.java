package io.wimbrel.metadata.repair;

import java.time.Duration;

/** Detects client reads that are concurrent with repairs. Thread-safe. */
final class ClientActivity {
  private static final long MAX_SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private long lastReadCount;
  private long lastSampleNanos;

  ClientActivity(long nowNanos) {
    lastSampleNanos = nowNanos - MAX_SAMPLE_INTERVAL_NANOS;
  }

  /** Returns whether readCount has changed since a recent previous call. */
  synchronized boolean sampleReads(long readCount, long nowNanos) {
    boolean reading =
        readCount != lastReadCount && nowNanos - lastSampleNanos < MAX_SAMPLE_INTERVAL_NANOS;
    lastReadCount = readCount;
    lastSampleNanos = nowNanos;
    return reading;
  }
}
