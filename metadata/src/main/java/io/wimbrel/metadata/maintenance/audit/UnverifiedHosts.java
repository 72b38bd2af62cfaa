package io.wimbrel.metadata.maintenance.audit;

import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.inventory.ShardInventory;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The hosts whose pieces the auditor did not trust at its last step. It also judges later host
 * statuses, so that a return is never counted before it is known to be unverified. Immutable.
 *
 * @param snapshot the hosts as that step observed them
 * @param hostIds the hosts that were offline or suspect, or had passed no audit since a return
 */
record UnverifiedHosts(ClusterSnapshot snapshot, Set<Integer> hostIds) {
  static final UnverifiedHosts ALL = new UnverifiedHosts(ClusterSnapshot.EMPTY, Set.of());
  static final String ALERT_NAME = "hosts_unverified";
  static final String PROBLEM =
      "count as live but are suspect, or were not checked since they returned";

  /** Ordinary churn leaves a far smaller fraction of the hosts unverified. */
  private static final int HOST_DIVISOR = 20;

  /** Returns the unverified live hosts of statuses if they are many, otherwise none. */
  List<Integer> listAlertedHosts(Collection<HostStatus> statuses, ClusterConfig config) {
    List<Integer> unverifiedIds = selectLiveHosts(statuses, this::isUnverified);
    return exceedsLimit(unverifiedIds, statuses, config) ? unverifiedIds : List.of();
  }

  /**
   * Returns the shard's live hosts that are unverified or await a listing after a return, if they
   * are many or the shard is safe only with them. Otherwise returns none.
   */
  List<Integer> listAlertedHosts(ShardInventory inventory, ClusterConfig config) {
    Shard shard = inventory.getShard();
    return shard.callLocked(health -> {
      Collection<HostStatus> statuses = shard.getHostTable().getStatuses();
      List<Integer> unverifiedIds = selectLiveHosts(statuses, inventory::isHostUnverified);
      return exceedsLimit(unverifiedIds, statuses, config)
              || isSafeOnlyWith(unverifiedIds, health, config.minUploadPieces())
          ? unverifiedIds
          : List.of();
    });
  }

  private static List<Integer> selectLiveHosts(
      Collection<HostStatus> statuses, Predicate<HostStatus> filter) {
    return statuses.stream()
        .filter(HostStatuses::isLive)
        .filter(filter)
        .map(HostStatus::getHostId)
        .toList();
  }

  private static boolean exceedsLimit(
      List<Integer> unverifiedIds, Collection<HostStatus> statuses, ClusterConfig config) {
    // The loss of at most marginCount hosts puts no repaired chunk at risk.
    int marginCount = config.repairThreshold() + 1 - config.minUploadPieces();
    long liveCount = statuses.stream().filter(HostStatuses::isLive).count();
    return unverifiedIds.size() > Math.max(marginCount, liveCount / HOST_DIVISOR);
  }

  /** Reads the hosts' lists in the host index only if the least healthy chunk may need them. */
  private static boolean isSafeOnlyWith(List<Integer> hostIds, HealthView health, int safeHealth) {
    long[] histogram = health.getHistogram();
    return !hasChunkBelow(histogram, safeHealth)
        && hasChunkBelow(histogram, safeHealth + hostIds.size())
        && hasChunkBelow(health.computeImpact(hostIds, 0).histogram(), safeHealth);
  }

  static boolean hasChunkBelow(long[] histogram, int health) {
    return Arrays.stream(histogram).limit(health).anyMatch(count -> count > 0);
  }

  boolean isUnverified(HostStatus status) {
    HostRecord observed = snapshot.findHost(status.getHostId());
    if (observed == null) {
      // A host that was registered after the step has no earlier pieces.
      return snapshot.getVersion() == 0;
    }
    return hostIds.contains(status.getHostId())
        || HostConditions.hasReturnedBetween(observed.getStatus(), status);
  }
}
