package io.wimbrel.worker;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A grant from its receipt to its outcome: begin, then attempts of a transfer and a commit. */
final class ActiveRepair {
  /** Failure detection marks a silent host offline within this time. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(8).toNanos();

  final long term;
  final Grant grant;
  final long grantedNanos;
  int startConcurrency;
  long reservedBytes;
  long transferredBytes;
  int failedAttemptCount;

  /** The shard's answer that admitted the current attempt. */
  BegunRepair admission = BegunRepair.getDefaultInstance();

  /** The last transfer's result; null if it was cancelled. */
  @Nullable RepairResult transferResult;

  private final AtomicBoolean progressed = new AtomicBoolean();
  private @Nullable Runnable cancelAction;
  private long transferStartNanos;
  private long progressNanos;

  /** The duration of the transfer without its queue delay. */
  private long serviceNanos;

  ActiveRepair(long term, Grant grant, long grantedNanos) {
    this.term = term;
    this.grant = grant;
    this.grantedNanos = grantedNanos;
  }

  void recordTransferStart(Runnable newCancelAction, long nowNanos) {
    cancelAction = newCancelAction;
    transferStartNanos = nowNanos;
    progressNanos = nowNanos;
  }

  /** The only method that other threads may call. */
  void recordProgress() {
    progressed.setRelease(true);
  }

  void recordTransferEnd(@Nullable RepairResult result, long nowNanos) {
    cancelAction = null;
    transferResult = result;
    if (result != null) {
      transferredBytes += result.downloadedBytes() + result.uploadedBytes();
      serviceNanos = Math.max(0, nowNanos - transferStartNanos - result.queueDelayNanos());
    }
  }

  /** Returns whether a failure at this time is not explained by an outage that awaits detection. */
  boolean isOverdue(long nowNanos) {
    return nowNanos - grantedNanos >= DETECTION_NANOS;
  }

  /** Cancels the transfer if no piece has moved for timeoutNanos. */
  void cancelIfStalled(long nowNanos, long timeoutNanos) {
    if (progressed.getAndSet(false)) {
      progressNanos = nowNanos;
    } else if (cancelAction != null && nowNanos - progressNanos >= timeoutNanos) {
      cancelAction.run();
      cancelAction = null;
    }
  }

  /** Time spent on metadata calls counts as queue delay, so slow shards also lower concurrency. */
  long getQueueDelayNanos(long nowNanos) {
    return nowNanos - grantedNanos - serviceNanos;
  }
}
