package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What maintenance needs from the rest of the cluster. Thread-safe. */
public interface HostRegistry {
  ClusterSnapshot getSnapshot();

  /** Returns once the changes are committed. */
  void updateHosts(List<HostChange> changes);

  /** Asks the shard's leader for the suspect hosts whose check is clean. */
  CompletableFuture<Set<Integer>> listClearedHosts(int shardId);

  /** Asks the shard's leader for its approximate piece count by host id. */
  CompletableFuture<Map<Integer, Long>> estimateHostPieces(int shardId);

  /**
   * Returns the time since the earliest restorable time, after advancing that time durably if it is
   * more than maxLength ago. Returns nothing if the backup target cannot confirm it.
   */
  Optional<Duration> limitRestoreWindow(@Nullable Duration maxLength);

  static boolean isReachable(HostRecord host) {
    return host.getStatus().getOnline() && !host.getStatus().getRemoved();
  }

  /** Returns the host if it is online, quarantined or not. */
  default @Nullable HostRecord findReachableHost(int hostId) {
    HostRecord host = getSnapshot().findHost(hostId);
    return host != null && isReachable(host) ? host : null;
  }

  default List<HostRecord> listReachableHosts() {
    return getSnapshot().getHosts().stream().filter(HostRegistry::isReachable).toList();
  }
}
