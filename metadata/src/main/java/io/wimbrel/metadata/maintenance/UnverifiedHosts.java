package io.wimbrel.metadata.maintenance;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.List;
import java.util.Set;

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
      "count as live but are suspect, or have passed no audit since they returned";

  /** Ordinary churn leaves a far smaller fraction of the hosts unverified. */
  private static final int HOST_DIVISOR = 20;

  /** Returns the unverified live hosts of statuses if they make health unknown, otherwise none. */
  List<Integer> listAlertedHosts(Collection<HostStatus> statuses, ClusterConfig config) {
    List<HostStatus> live = statuses.stream().filter(HostStatuses::isLive).toList();
    List<Integer> unverifiedIds =
        live.stream().filter(this::isUnverified).map(HostStatus::getHostId).toList();
    // The loss of at most marginCount hosts puts no repaired chunk at risk.
    int marginCount = config.repairThreshold() + 1 - config.minUploadPieces();
    return unverifiedIds.size() > Math.max(marginCount, live.size() / HOST_DIVISOR)
        ? unverifiedIds
        : List.of();
  }

  private boolean isUnverified(HostStatus status) {
    HostRecord observed = snapshot.findHost(status.getHostId());
    if (observed == null) {
      // A host that was registered after the step has no earlier pieces.
      return snapshot.getVersion() == 0;
    }
    return hostIds.contains(status.getHostId())
        || HostAudit.hasReturnedBetween(observed.getStatus(), status);
  }
}
