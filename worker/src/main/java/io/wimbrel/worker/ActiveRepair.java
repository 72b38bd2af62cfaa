package io.wimbrel.worker;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Staging;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A grant from its receipt to its outcome: begin, then attempts of a transfer and a commit. */
final class ActiveRepair {
  /** Failure detection marks a silent host offline within this time. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(8).toNanos();

  final long term;
  final Grant grant;
  final long grantedNanos;

  /** The chunk was at risk when it was granted. */
  final boolean urgent;

  /** Null until the first download has ended. Guarded by the {@link StagingPolicy}. */
  @Nullable Staging staging;

  long reservedBytes;
  long transferredBytes;
  int failedAttemptCount;

  /** A transfer has sent some of its pieces to the shard before it ended. */
  boolean committedEarly;

  /** The shard's answer that admitted the current attempt. */
  BegunRepair admission = BegunRepair.getDefaultInstance();

  /** The last transfer's result; null if it ended with an exception. */
  @Nullable RepairResult transferResult;

  ActiveRepair(long term, Grant grant, boolean urgent, long grantedNanos) {
    this.term = term;
    this.grant = grant;
    this.urgent = urgent;
    this.grantedNanos = grantedNanos;
  }

  void recordTransferEnd(@Nullable RepairResult result) {
    transferResult = result;
    if (result != null) {
      transferredBytes += result.downloadedBytes() + result.uploadedBytes();
    }
  }

  /** Returns whether a failure at this time is not explained by an outage that awaits detection. */
  boolean isOverdue(long nowNanos) {
    return nowNanos - grantedNanos >= DETECTION_NANOS;
  }
}
