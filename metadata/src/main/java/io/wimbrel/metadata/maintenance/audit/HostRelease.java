package io.wimbrel.metadata.maintenance.audit;

import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.v1.HostChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the incidents of hosts that the leader of every shard has cleared. Not thread-safe. */
final class HostRelease {
  private static final Logger LOG = LoggerFactory.getLogger(HostRelease.class);

  private final MaintenanceContext context;
  private @Nullable List<CompletableFuture<Set<Integer>>> responses;

  HostRelease(MaintenanceContext context) {
    this.context = context;
  }

  /**
   * Alternately asks the other leaders, and returns the changes for the hosts that all have
   * cleared. Does not block.
   */
  List<HostChange> pollReleases(List<Integer> candidateHostIds, List<Shard> ledShards) {
    if (candidateHostIds.isEmpty()) {
      responses = null;
    } else if (responses == null) {
      responses =
          context.listOtherShardIds(ledShards).stream()
              .map(shardId ->
                  context.cluster().listClearedHosts(shardId).exceptionally(_ -> Set.of()))
              .toList();
    } else if (responses.stream().allMatch(CompletableFuture::isDone)) {
      List<Integer> hostIds = new ArrayList<>(candidateHostIds);
      responses.forEach(response -> hostIds.retainAll(response.join()));
      responses = null;
      hostIds.forEach(hostId -> LOG.info("Releasing host {} after a clean check", hostId));
      var change = HostChange.newBuilder().setFailedAuditCount(0).setQuarantined(false);
      return hostIds.stream().map(hostId -> change.setHostId(hostId).build()).toList();
    }
    return List.of();
  }
}
