package io.wimbrel.admin.query;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.List;
import java.util.Optional;

/** Detects that space is running out, before hosts refuse uploads at 5% free. */
final class SpaceCheck {
  /** Leaves room to rebuild 8% of the hosts, and the hosts' reserve. */
  private static final int MIN_FREE_PERCENT = 15;

  private SpaceCheck() {}

  /** Returns the message of the alert space_low, if it applies. */
  static Optional<String> findProblem(List<HostRecord> hosts, long backlogBytes, int totalPieces) {
    long totalBytes =
        CapacityQuery.sumBytes(
            hosts,
            HostStatuses::isLive,
            host -> host.getStoredBytes() + host.getTrashBytes() + host.getFreeBytes());
    long remainingBytes =
        CapacityQuery.sumBytes(hosts, HostStatuses::acceptsPieces, HostRecord::getFreeBytes)
            - backlogBytes;
    if (totalBytes > 0 && remainingBytes < totalBytes / 100 * MIN_FREE_PERCENT) {
      return Optional.of(
          "%d%% of the hosts' space will be free after the pending repairs"
              .formatted(
                  (int) (100.0 * (double) Math.max(0, remainingBytes) / (double) totalBytes)));
    }
    List<HostRecord> liveHosts =
        hosts.stream().filter(host -> HostStatuses.isLive(host.getStatus())).toList();
    long lowCount =
        liveHosts.stream()
            .filter(host -> host.getStatus().getFull() || HostSpace.of(host).isLow())
            .count();
    return lowCount > 0 && liveHosts.size() - lowCount < totalPieces
        ? Optional.of(
            "%d of %d hosts are nearly full, and a chunk needs %d hosts"
                .formatted(lowCount, liveHosts.size(), totalPieces))
        : Optional.empty();
  }
}
