package io.wimbrel.metadata.placement;

import java.time.Duration;
import java.util.List;

/** Detects a stalled membership change. It reads no clock. Not thread-safe. */
final class MembershipWatchdog {
  /** Longer than the restart of a node, which a change survives. */
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  private long placementVersion;
  private List<String> movingGroups = List.of();
  private long receivedBytes;
  private long lastProgressNanos;

  MembershipWatchdog(long nowNanos) {
    lastProgressNanos = nowNanos;
  }

  /**
   * Throws IllegalStateException after STALL_TIMEOUT without progress. During an error only a new
   * maximum of received bytes counts, because a transfer that cannot complete is retried without
   * end.
   */
  void requireProgress(MembershipProgress progress, long nowNanos) {
    long currentBytes = progress.sumReceivedBytes();
    if (progress.placement().version() != placementVersion
        || !progress.listMovingGroups().equals(movingGroups)
        || currentBytes > receivedBytes
        || (currentBytes < receivedBytes && progress.listErrors().isEmpty())) {
      placementVersion = progress.placement().version();
      movingGroups = progress.listMovingGroups();
      receivedBytes = currentBytes;
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos >= STALL_TIMEOUT.toNanos()) {
      throw new IllegalStateException(
          "the membership change made no progress for %d s; it resumes when the cause is fixed, so keep retiring nodes running. %s"
              .formatted(STALL_TIMEOUT.toSeconds(), progress.formatMessage()));
    }
  }
}
