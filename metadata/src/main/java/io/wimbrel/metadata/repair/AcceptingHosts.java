package io.wimbrel.metadata.repair;

import com.google.common.primitives.Ints;
import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/** The hosts that accept new pieces, as of one host event. Immutable. */
final class AcceptingHosts {
  private final IntOpenHashSet hostIds = new IntOpenHashSet();

  /** The subset that also accepts pieces of safe chunks. */
  private final IntOpenHashSet routineHostIds = new IntOpenHashSet();

  AcceptingHosts(HostStatusTable hosts) {
    for (HostStatus status : hosts.getStatuses()) {
      if (HostStatuses.acceptsPieces(status)) {
        hostIds.add(status.getHostId());
      }
      if (HostStatuses.acceptsRoutineRepair(status)) {
        routineHostIds.add(status.getHostId());
      }
    }
  }

  private AcceptingHosts(AcceptingHosts hosts, RefusingHosts refusing) {
    hostIds.addAll(hosts.hostIds);
    hostIds.removeAll(refusing.fullHostIds());
    routineHostIds.addAll(hosts.routineHostIds);
    routineHostIds.removeAll(refusing.fullHostIds());
    routineHostIds.removeAll(refusing.deferringHostIds());
  }

  AcceptingHosts excludeHosts(RefusingHosts refusing) {
    return new AcceptingHosts(this, refusing);
  }

  /**
   * Returns the targets of chunks at risk, or else of safe chunks, if there are at most maxCount.
   */
  int[] listScarceHostIds(int maxCount) {
    IntSet scarceIds = hostIds.size() <= maxCount ? hostIds : routineHostIds;
    return scarceIds.size() <= maxCount ? scarceIds.toIntArray() : new int[0];
  }

  boolean containsAll(AcceptingHosts other) {
    return hostIds.containsAll(other.hostIds) && routineHostIds.containsAll(other.routineHostIds);
  }

  /**
   * Returns those of the chunks for which every accepting host already holds a readable piece. It
   * consults the host piece index, so a blocked chunk costs no record read however often it is
   * tried.
   */
  int[] findBlockedChunks(HealthView health, IntStream chunkIndexes, ClusterConfig config) {
    var urgentIndexes = IntStream.builder();
    var routineIndexes = IntStream.builder();
    chunkIndexes.forEach(index ->
        (health.getChunkHealth(index) < config.minUploadPieces() ? urgentIndexes : routineIndexes)
            .add(index));
    return Ints.concat(
        findBlockedChunks(health, urgentIndexes.build(), hostIds, config.totalPieces()),
        findBlockedChunks(health, routineIndexes.build(), routineHostIds, config.totalPieces()));
  }

  private static int[] findBlockedChunks(
      HealthView health, IntStream chunkIndexes, IntSet hostIds, int totalPieces) {
    // Such a chunk would be complete, so its drain releases pieces and needs no target.
    if (hostIds.size() >= totalPieces) {
      return new int[0];
    }
    // Those pieces would all be live, so this filter avoids the index unless hosts are scarce.
    int[] candidates =
        chunkIndexes.filter(index -> health.getChunkHealth(index) >= hostIds.size()).toArray();
    if (candidates.length == 0 || hostIds.isEmpty()) {
      return candidates;
    }
    int[] pieceCounts = health.countReadablePieces(hostIds.toIntArray(), candidates);
    return IntStream.range(0, candidates.length)
        .filter(i -> pieceCounts[i] == hostIds.size())
        .map(i -> candidates[i])
        .toArray();
  }
}
