package io.wimbrel.metadata.shard;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.HostState;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.List;

/** Converts stored rows to the inputs of {@link ShardHealth}. */
final class HealthInputs {
  private HealthInputs() {}

  static ChunkPieces toChunkPieces(ChunkRecord record) {
    return new ChunkPieces(
        new ChunkLocations(record).toHostIds(),
        record.getUnreadableMask(),
        record.getVerifiedMask());
  }

  static List<HostState> toHostStates(Collection<HostStatus> statuses) {
    return statuses.stream()
        .map(status ->
            new HostState(
                status.getHostId(),
                HostStatusTable.isReachable(status),
                status.getQuarantined(),
                HostStatusTable.isDraining(status)))
        .toList();
  }
}
