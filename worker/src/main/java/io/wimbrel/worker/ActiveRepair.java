package io.wimbrel.worker;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.ReturnedRecord;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Staging;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A grant from its receipt to its outcome: begin, then attempts of a transfer and a commit. */
final class ActiveRepair {
  /** Failure detection marks a silent host offline within this time. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(8).toNanos();

  private static final long MIN_TRANSFER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  final long term;
  final Grant grant;
  final long grantedNanos;

  /** The chunk was at risk when it was granted. */
  final boolean urgent;

  /** Null until the first download has ended. Set by the {@link StagingPolicy}. */
  volatile @Nullable Staging staging;

  /** When the last request to begin was sent. */
  volatile long begunNanos;

  /** When the current download or upload began. */
  volatile long phaseStartNanos;

  /** The running transfer. Null after its early commit, when a restart would cost more reads. */
  @Nullable Future<?> cancellableTransfer;

  /** {@link #applyTransferTimeout} has cancelled the transfer. */
  boolean timedOut;

  /** It occupies a concurrency slot. A repair that retries or awaits a claim holds only memory. */
  boolean running;

  /** See {@link StagingPolicy#isStalled}, which guards it. */
  boolean stalled;

  /** The write epoch of the current attempt. */
  long epoch;

  long reservedBytes;
  long transferredBytes;
  int failedAttemptCount;

  /** How often the shard has answered that another repair may claim the chunk. */
  int claimedAnswerCount;

  /** A transfer has sent some of its pieces to the shard before it ended. */
  boolean committedEarly;

  /** A commit has added this repair to the {@link ReadBudget}. */
  boolean readsEarned;

  /** The {@link ReadBudget} holds a read for the commit that follows an early one. */
  boolean finalReadCharged;

  /** The early commit, once the shard has applied all its replacements. */
  RepairCommit appliedCommit = RepairCommit.getDefaultInstance();

  /** The shard's answer that admitted the current attempt. */
  BegunRepair admission = BegunRepair.getDefaultInstance();

  /** The last transfer's result; null if it ended with an exception. */
  @Nullable RepairResult transferResult;

  ActiveRepair(long term, Grant grant, boolean urgent, long grantedNanos) {
    this.term = term;
    this.grant = grant;
    this.urgent = urgent;
    this.grantedNanos = grantedNanos;
    begunNanos = grantedNanos;
  }

  /** Returns the latest record for the scheduler. The admission or the grant must have one. */
  ReturnedRecord createReturnedRecord() {
    return ReturnedRecord.newBuilder()
        .setShardId(grant.getShardId())
        .setChunkIndex(grant.getChunkIndex())
        .setRecord(admission.hasRecord() ? admission.getRecord() : grant.getRecord())
        .setTimeoutCount(grant.getTimeoutCount() + (timedOut ? 1 : 0))
        .build();
  }

  /**
   * Cancels a download or upload that has taken timeoutNanos. The minimum timeout doubles with each
   * cancellation, so a chunk that is slow on every worker is still repaired.
   */
  void applyTransferTimeout(long timeoutNanos, long nowNanos) {
    double minNanos = Math.scalb((double) MIN_TRANSFER_TIMEOUT_NANOS, grant.getTimeoutCount());
    if (cancellableTransfer != null
        && nowNanos - phaseStartNanos >= Math.max(timeoutNanos, (long) minNanos)) {
      timedOut |= cancellableTransfer.cancel(false);
    }
  }

  void recordTransferEnd(@Nullable RepairResult result) {
    cancellableTransfer = null;
    transferResult = result;
    if (result != null) {
      transferredBytes += result.downloadedBytes() + result.uploadedBytes();
    }
  }

  /** Returns whether a failure at this time is not explained by an outage that awaits detection. */
  boolean isOverdue(long nowNanos) {
    return nowNanos - begunNanos >= DETECTION_NANOS;
  }
}
