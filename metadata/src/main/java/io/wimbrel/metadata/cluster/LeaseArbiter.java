package io.wimbrel.metadata.cluster;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides lease requests on the cluster leader's monotonic clock. Renewals are not replicated, so a
 * new leader assumes that the lease was renewed when its predecessor last reached a majority. Not
 * thread-safe.
 */
public final class LeaseArbiter {
  public static final Duration LEASE_DURATION = Duration.ofSeconds(3);

  /** Includes a tenth more, for clocks that run at different rates. */
  private static final long TAKEOVER_NANOS = LEASE_DURATION.toNanos() * 11 / 10;

  /** Below feature level 4, the predecessor may be a build that granted leases of 4 s. */
  private static final long LEVEL_3_TAKEOVER_NANOS = Duration.ofMillis(4400).toNanos();

  /** The time in which a running holder finds a new leader, or sends its next renewal. */
  private static final long RENEWAL_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** The answer to a lease request. */
  public enum Decision {
    RENEW,
    RELEASE,
    TAKE_OVER,
    REFUSE;

    public boolean isGranted() {
      return this == RENEW || this == TAKE_OVER;
    }

    /** Returns the lease to commit. The state machine assigns a new term to a new holder. */
    public SchedulerLease computeNextLease(SchedulerLease current, LeaseRequest request) {
      SchedulerLease candidate =
          request.getCandidate().toBuilder().setTerm(current.getTerm()).build();
      return switch (this) {
        case RENEW ->
            current.toBuilder()
                .putAllShardMinima(candidate.getShardMinimaMap())
                .setReachableShardCount(candidate.getReachableShardCount())
                .build();
        case RELEASE ->
            current.toBuilder()
                .putAllShardMinima(candidate.getShardMinimaMap())
                .clearHolderId()
                .clearHolderAddress()
                .build();
        case TAKE_OVER ->
            candidate.toBuilder()
                .clearShardMinima()
                .putAllShardMinima(current.getShardMinimaMap())
                .build();
        case REFUSE -> current;
      };
    }
  }

  private record Standby(int reachableShardCount, long seenNanos) {}

  private final Map<Long, Standby> standbys = new HashMap<>();
  private long renewedNanos;

  /** No lease expires before this time, because the holder may rely on an inherited one. */
  private final long inheritedExpiryNanos;

  /** The term whose holder's process has ended. */
  private long stoppedTerm = -1;

  /** The term whose replacement was proposed. It can no longer be renewed. */
  private long endedTerm = -1;

  /** No renewal that began after predecessorEndNanos has succeeded on an earlier leader. */
  public LeaseArbiter(long leadershipStartNanos, long predecessorEndNanos, int featureLevel) {
    long leaderlessNanos = Math.max(0, leadershipStartNanos - predecessorEndNanos);
    long takeoverNanos =
        featureLevel >= FeatureLevels.LEVEL_4 ? TAKEOVER_NANOS : LEVEL_3_TAKEOVER_NANOS;
    renewedNanos = leadershipStartNanos - leaderlessNanos;
    inheritedExpiryNanos =
        leadershipStartNanos + Math.max(RENEWAL_TIMEOUT_NANOS, takeoverNanos - leaderlessNanos);
  }

  boolean isRenewalOverdue(long nowNanos) {
    return nowNanos - renewedNanos >= RENEWAL_TIMEOUT_NANOS;
  }

  /** Lets the lease of term expire at once, because its holder's process has ended. */
  void recordStoppedHolder(long term) {
    stoppedTerm = term;
  }

  public Decision decideRequest(SchedulerLease current, LeaseRequest request, long nowNanos) {
    SchedulerLease candidate = request.getCandidate();
    boolean holder = candidate.getHolderId() == current.getHolderId();
    if (holder || request.getRelease()) {
      standbys.remove(candidate.getHolderId());
    } else {
      standbys.put(
          candidate.getHolderId(), new Standby(candidate.getReachableShardCount(), nowNanos));
    }
    boolean ended = current.getTerm() == endedTerm;
    boolean expired =
        (nowNanos - renewedNanos >= TAKEOVER_NANOS && nowNanos - inheritedExpiryNanos >= 0)
            || (current.getTerm() == stoppedTerm && !ended && isRenewalOverdue(nowNanos));
    if (holder && !ended && !request.getRelease()) {
      renewedNanos = nowNanos;
      return Decision.RENEW;
    }
    if (holder && (request.getRelease() || expired)) {
      endedTerm = current.getTerm();
      return Decision.RELEASE;
    }
    boolean vacant = expired || (current.getHolderId() == 0 && !ended);
    if (!holder
        && !request.getRelease()
        && vacant
        && candidate.getReachableShardCount() >= getStandbyReachableShardCount(nowNanos)) {
      endedTerm = current.getTerm();
      renewedNanos = nowNanos;
      standbys.remove(candidate.getHolderId());
      return Decision.TAKE_OVER;
    }
    return Decision.REFUSE;
  }

  /** Returns the most shards that any recently seen standby reaches. */
  public int getStandbyReachableShardCount(long nowNanos) {
    standbys
        .values()
        .removeIf(standby -> nowNanos - standby.seenNanos() > LEASE_DURATION.toNanos() / 2);
    return standbys.values().stream().mapToInt(Standby::reachableShardCount).max().orElse(0);
  }
}
