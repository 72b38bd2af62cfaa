package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.HostRecord;
import java.util.concurrent.TimeUnit;

/** A host's cluster record, with what this process observed of it. Thread-safe. */
final class TrackedHost {
  private static final long WRITE_REFUSAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int hostId;
  private final LinkEstimate readLink;
  private final LinkEstimate writeLink;
  private volatile HostRecord record;
  private volatile int providerId;
  private volatile boolean suspect;
  private volatile long batchEndNanos = System.nanoTime();
  private volatile long responseTimeNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
  private volatile long writeRefusalExpiryNanos = System.nanoTime();

  TrackedHost(HostRecord record, LinkEstimate readLink, LinkEstimate writeLink) {
    hostId = record.getStatus().getHostId();
    this.record = record;
    this.readLink = readLink;
    this.writeLink = writeLink;
  }

  int getHostId() {
    return hostId;
  }

  int getProviderId() {
    return providerId;
  }

  HostRecord getRecord() {
    return record;
  }

  void updateRecord(HostRecord newRecord, int newProviderId) {
    record = newRecord;
    providerId = newProviderId;
  }

  boolean isOnline() {
    return record.getStatus().getOnline() && !record.getStatus().getRemoved();
  }

  LinkEstimate getLink(Direction direction) {
    return direction == Direction.READ ? readLink : writeLink;
  }

  long getProbeLatencyNanos() {
    return TimeUnit.MILLISECONDS.toNanos(record.getProbeLatencyMs());
  }

  long predictNanos(Direction direction, int byteCount, long nowNanos) {
    return getLink(direction).predictNanos(byteCount, getProbeLatencyNanos(), nowNanos);
  }

  /** Returns the expected wait of a read for its flush, when a new batch waits batchDelayNanos. */
  long getBatchWaitNanos(long batchDelayNanos, long nowNanos) {
    long remainingNanos = batchEndNanos - nowNanos;
    return remainingNanos > 0 ? Math.min(remainingNanos, batchDelayNanos) : batchDelayNanos;
  }

  /** Records a read, which opens a batch unless one is waiting. */
  void recordBatchedRead(long batchDelayNanos, long nowNanos) {
    if (batchDelayNanos > 0 && nowNanos - batchEndNanos >= 0) {
      batchEndNanos = nowNanos + batchDelayNanos - batchDelayNanos / 8;
    }
  }

  /** Returns the prediction scaled by the machine's load. It orders hosts, and sets no timeout. */
  long computeRankNanos(Direction direction, int byteCount, long nowNanos) {
    return (long)
        (getLink(direction).computeMachineFactor(byteCount, nowNanos)
            * predictNanos(direction, byteCount, nowNanos));
  }

  /** Returns whether the host has answered nothing since a request failed or became overdue. */
  boolean isSuspect() {
    return suspect;
  }

  void markSuspect() {
    suspect = true;
  }

  void clearSuspect() {
    if (suspect) {
      suspect = false;
    }
  }

  void recordResponse(long nowNanos) {
    responseTimeNanos = nowNanos;
    clearSuspect();
  }

  boolean hasRespondedSince(long timeNanos) {
    return responseTimeNanos - timeNanos > 0;
  }

  void recordWriteRefusal(long nowNanos) {
    writeRefusalExpiryNanos = nowNanos + WRITE_REFUSAL_LIFETIME_NANOS;
  }

  /** Returns whether a write is likely to succeed. */
  boolean isPreferredTarget(long nowNanos) {
    return !suspect && nowNanos - writeRefusalExpiryNanos >= 0;
  }
}
