package io.wimbrel.metadata.repair;

import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** The hosts that accept new pieces, as of one host event. Immutable. */
final class AcceptingHosts {
  private final IntOpenHashSet hostIds = new IntOpenHashSet();

  AcceptingHosts(HostStatusTable hosts) {
    for (HostStatus status : hosts.getStatuses()) {
      if (HostStatuses.acceptsPieces(status)) {
        hostIds.add(status.getHostId());
      }
    }
  }

  private AcceptingHosts(AcceptingHosts hosts, Set<Integer> excludedHostIds) {
    hostIds.addAll(hosts.hostIds);
    hostIds.removeAll(excludedHostIds);
  }

  AcceptingHosts excludeHosts(Set<Integer> excludedHostIds) {
    return new AcceptingHosts(this, excludedHostIds);
  }

  int getCount() {
    return hostIds.size();
  }

  int[] listHostIds() {
    return hostIds.toIntArray();
  }

  boolean containsAll(AcceptingHosts other) {
    return hostIds.containsAll(other.hostIds);
  }

  /**
   * Returns those of the chunks for which every accepting host already holds a readable piece. It
   * consults the host piece index, so a blocked chunk costs no record read however often it is
   * tried.
   */
  int[] findBlockedChunks(HealthView health, IntStream chunkIndexes, int totalPieces) {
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
    int[] pieceCounts = health.countReadablePieces(listHostIds(), candidates);
    return IntStream.range(0, candidates.length)
        .filter(i -> pieceCounts[i] == hostIds.size())
        .map(i -> candidates[i])
        .toArray();
  }
}
