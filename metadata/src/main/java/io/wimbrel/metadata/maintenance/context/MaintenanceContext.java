package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.InventoryClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The collaborators that all maintenance jobs of a metadata node share.
 *
 * @param probeClient has the connections of failure detection, which a host must answer to stay
 *     online
 * @param executor runs everything that waits for a host, each task on its own virtual thread
 */
public record MaintenanceContext(
    ClusterConfig config,
    HostRegistry cluster,
    InventoryClient client,
    HostClient probeClient,
    PieceChecker checker,
    AlertRegistry alerts,
    EventSink events,
    Path spillDirectory,
    Executor executor,
    InventorySlots inventorySlots,
    RecheckLimiter recheckLimiter,
    DuplicatePieces duplicatePieces) {

  /** Returns how many whole pieces a job may read from one host at once: about 1 MiB. */
  public int getReadBatchSize() {
    return Math.clamp((1 << 20) / config.pieceBytes(), 1, 64);
  }

  /** Returns whether a host's entry names the chunk of record, and an index of its code. */
  public boolean isPieceOf(ChunkRecord record, InventoryEntry entry) {
    return record.getChunkId() == entry.chunkId()
        && SpareIndexes.isValidIndex(
            record, config.toErasureScheme().getMaxPieces(), entry.pieceIndex());
  }

  public List<Integer> listOtherShardIds(List<Shard> shards) {
    Set<Integer> excludedIds = shards.stream().map(Shard::getShardId).collect(Collectors.toSet());
    return IntStream.range(0, cluster.getSnapshot().getShardCount(config))
        .filter(shardId -> !excludedIds.contains(shardId))
        .boxed()
        .toList();
  }

  /** Raises an alert that counts and names hostIds, or clears it if there are none. */
  public void updateHostAlert(String name, String subject, List<Integer> hostIds, String problem) {
    if (hostIds.isEmpty()) {
      alerts.clearAlert(name, subject);
    } else {
      alerts.raiseAlert(name, subject, describeHosts(hostIds, problem));
    }
  }

  public static String describeHosts(List<Integer> hostIds, String problem) {
    return "%d hosts %s, including %s"
        .formatted(hostIds.size(), problem, hostIds.stream().sorted().limit(20).toList());
  }
}
