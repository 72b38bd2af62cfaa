package io.wimbrel.worker;

import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Detects that this worker, and not the chunks, causes its failures. It then runs only trials. */
final class FailureTracker {
  private static final long TRIAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FAILURE_EXPIRY_NANOS = Duration.ofSeconds(15).toNanos();
  private static final double FAILURE_WEIGHT = 0.1;

  private double failureFraction;
  private long lastFailureNanos;

  /** Returns whether most recent attempts failed because hosts or shards did not answer. */
  boolean isFailing() {
    return failureFraction > 0.5;
  }

  boolean isTrialDue(long nowNanos) {
    return nowNanos - lastFailureNanos >= TRIAL_INTERVAL_NANOS;
  }

  /** Ends the failing state after FAILURE_EXPIRY_NANOS. Call it while no repair is in progress. */
  void expireFailures(long nowNanos) {
    if (nowNanos - lastFailureNanos >= FAILURE_EXPIRY_NANOS) {
      failureFraction = 0;
    }
  }

  /** The result is null if the transfer ended with an exception. */
  void recordTransfer(@Nullable RepairResult result, long nowNanos) {
    if (result == null
        || (!result.changesPieces()
            && result.failedRequestCount() > result.succeededRequestCount())) {
      recordFailure(nowNanos);
    } else if (result.succeededRequestCount() > 0 || result.changesPieces()) {
      // One successful trial ends the failing state; a few more failures restore it.
      failureFraction = Math.min(0.4, failureFraction * (1 - FAILURE_WEIGHT));
    }
  }

  void recordFailure(long nowNanos) {
    failureFraction += (1 - failureFraction) * FAILURE_WEIGHT;
    lastFailureNanos = nowNanos;
  }
}
