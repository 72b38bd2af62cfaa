package io.wimbrel.metadata.recode;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.List;
import java.util.Optional;

/** Decides whether the hosts can spare space: a recoded chunk uses it twice until trash expires. */
final class RecodingSpace {
  /** Above the alert space_low, and as much as hosts have when rebalancing begins to plan. */
  private static final int MIN_FREE_PERCENT = 20;

  private final List<HostRecord> hosts;
  private final ClusterConfig config;
  private final int shardCount;
  private int targetCount;

  /** The targets' free bytes above MIN_FREE_PERCENT of all space; negative below it. */
  private double spareBytes;

  RecodingSpace(ClusterSnapshot cluster, ClusterConfig config) {
    hosts = cluster.getHosts();
    shardCount = cluster.getShardCount(config);
    this.config = config;
    for (HostRecord host : hosts) {
      if (HostStatuses.isLive(host.getStatus())) {
        spareBytes -=
            ((double) host.getStoredBytes() + host.getTrashBytes() + host.getFreeBytes())
                * MIN_FREE_PERCENT
                / 100;
      }
      if (HostStatuses.acceptsRoutineRepair(host.getStatus()) && !HostSpace.of(host).isLow()) {
        spareBytes += host.getFreeBytes();
        targetCount++;
      }
    }
  }

  /** Returns one shard's share of the spare space, in full chunks and rounded up. */
  long countSpareChunks() {
    return (long) Math.ceil(spareBytes / shardCount / config.totalPieces() / config.pieceBytes());
  }

  /** Returns why recoding must pause, if it must. */
  Optional<String> findShortage() {
    if (spareBytes <= 0) {
      return Optional.of(
          "less than %d%% of the hosts' space is free; add hosts, or wait for the trash to expire"
              .formatted(MIN_FREE_PERCENT));
    }
    if (targetCount < config.totalPieces()) {
      return Optional.of(
          "a chunk needs %d live hosts with free space, but there are %d"
              .formatted(config.totalPieces(), targetCount));
    }
    if (hosts.stream().map(HostRecord::getStatus).anyMatch(HostStatuses::isBalanceSource)) {
      return Optional.of("rebalancing is freeing space on nearly full hosts");
    }
    return new UploadTargets(hosts, config).findRefusal();
  }
}
