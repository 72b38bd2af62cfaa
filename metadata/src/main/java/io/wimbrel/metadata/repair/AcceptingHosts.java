package io.wimbrel.metadata.repair;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.HostTable;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/** The hosts that accept new pieces, as of one host event. Immutable. */
final class AcceptingHosts {
  private final IntOpenHashSet hostIds = new IntOpenHashSet();

  AcceptingHosts(HostTable hosts) {
    for (HostStatus status : hosts.getStatuses()) {
      if (HostStatuses.acceptsPieces(status)) {
        hostIds.add(status.getHostId());
      }
    }
  }

  boolean isEmpty() {
    return hostIds.isEmpty();
  }

  boolean containsAll(AcceptingHosts other) {
    return hostIds.containsAll(other.hostIds);
  }

  /** Returns whether an accepting host holds no piece of record, or only an unreadable one. */
  boolean hasTargetFor(ChunkRecord record) {
    if (hostIds.size() > record.getHostIdsCount()) {
      return true;
    }
    int occupiedCount = 0;
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      if (hostIds.contains(record.getHostIds(pieceIndex))
          && !PieceMasks.containsIndex(record.getUnreadableMask(), pieceIndex)) {
        occupiedCount++;
      }
    }
    return hostIds.size() > occupiedCount;
  }
}
