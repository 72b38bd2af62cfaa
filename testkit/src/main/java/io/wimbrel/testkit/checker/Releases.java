package io.wimbrel.testkit.checker;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ShardChange;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tells the releases that a worker can have made from those that only collection makes. A worker
 * releases a piece only if its host is draining or its chunk exceeds a cap. This handler must see
 * each change before the model applies it.
 */
final class Releases implements EventHandler {
  private final ClusterModel model;
  private final Map<ShardHost, Long> lastDrainingTimes = new HashMap<>();
  private long workerReleaseTime = Times.ORIGIN;

  Releases(ClusterModel model) {
    this.model = model;
  }

  /**
   * Returns the last time at which a worker could have chosen to release the pieces that the
   * current commit releases, or {@link Times#ORIGIN}.
   */
  long getWorkerReleaseTime() {
    return workerReleaseTime;
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (HostStatus status : change.getHostStatuses().getStatusesList()) {
      ShardHost host = shard.hosts.get(status.getHostId());
      if (host != null && host.status.getDraining()) {
        lastDrainingTimes.put(host, time);
      }
    }
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      workerReleaseTime =
          IntStream.of(PieceMasks.toIndexes(replacement.releasedMask()))
              .mapToLong(piece -> findReleasableTime(replacement.chunk(), piece, time))
              .min()
              .orElse(time);
    }
  }

  private long findReleasableTime(ChunkModel chunk, int piece, long time) {
    ShardHost holder = chunk.locations[piece];
    if (holder == null) {
      return Times.ORIGIN;
    }
    return holder.status.getDraining() || chunk.countHolders(host -> exceedsCap(chunk, host)) > 0
        ? time
        : lastDrainingTimes.getOrDefault(holder, Times.ORIGIN);
  }

  private boolean exceedsCap(ChunkModel chunk, ShardHost holder) {
    DomainCaps caps = model.getCapSteps().getLowestCaps();
    return DomainLevel.ALL.stream()
        .anyMatch(level -> {
          int domainId = level.getDomainId(holder.status);
          long pieceCount = chunk.countHolders(host -> level.getDomainId(host.status) == domainId);
          // Otherwise the only subnet of a cluster would excuse every release.
          boolean spread =
              level == DomainLevel.PROVIDER || pieceCount < chunk.countHolders(_ -> true);
          return domainId != 0 && pieceCount > caps.getCap(level) && spread;
        });
  }
}
