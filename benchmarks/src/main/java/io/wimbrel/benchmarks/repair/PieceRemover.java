package io.wimbrel.benchmarks.repair;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.ReportPiecesRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.util.Waits;
import io.wimbrel.transfer.host.InventoryClient;
import io.wimbrel.transfer.host.NettyHostClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Deletes pieces from their hosts and reports them as unreadable to their shards. */
final class PieceRemover {
  private static final int BATCH_PIECES = 4096;
  private static final int MAX_DELETE_ATTEMPTS = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Hosts start to compact their logs within a second of a deletion. */
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(1200);

  private static final double MAX_IDLE_CPU_SECONDS = 0.1;
  private static final int MAX_IDLE_CHECKS = 10;

  private PieceRemover() {}

  static void removePieces(LocalCluster cluster, Map<Integer, List<PieceReport>> piecesByShard) {
    ClusterClient client = cluster.getClient();
    // An audit of a deleted piece that is still recorded as live would quarantine its host.
    reportPieces(client, piecesByShard);
    try (InventoryClient hosts = NettyHostClient.open(client.getContext())) {
      piecesByShard.forEach((shardId, pieces) -> {
        for (List<PieceReport> batch : Lists.partition(pieces, BATCH_PIECES)) {
          deletePieces(client, hosts, shardId, batch);
        }
      });
    }
    awaitCompaction(cluster);
    // A recheck may have found a piece readable between its first report and its deletion.
    reportPieces(client, piecesByShard);
  }

  private static void awaitCompaction(LocalCluster cluster) {
    for (int check = 0; check < MAX_IDLE_CHECKS; check++) {
      double cpuSeconds = cluster.getProcesses().readUsage(Role.HOST).cpuSeconds();
      Waits.sleepFor(IDLE_INTERVAL);
      if (cluster.getProcesses().readUsage(Role.HOST).cpuSeconds() - cpuSeconds
          < MAX_IDLE_CPU_SECONDS) {
        return;
      }
    }
  }

  private static void reportPieces(
      ClusterClient client, Map<Integer, List<PieceReport>> piecesByShard) {
    piecesByShard.forEach((shardId, pieces) -> {
      for (List<PieceReport> batch : Lists.partition(pieces, BATCH_PIECES)) {
        client.callShard(
            shardId,
            ShardHealthServiceGrpc.getReportPiecesMethod(),
            ReportPiecesRequest.newBuilder().setShardId(shardId).addAllReports(batch).build());
      }
    });
  }

  private static void deletePieces(
      ClusterClient client, InventoryClient hosts, int shardId, List<PieceReport> pieces) {
    pieces.stream()
        .collect(Collectors.groupingBy(PieceReport::getHostId))
        .forEach((hostId, hostPieces) -> {
          HostRecord host = Objects.requireNonNull(client.getView().getSnapshot().findHost(hostId));
          List<InventoryEntry> entries =
              hostPieces.stream()
                  .map(piece ->
                      new InventoryEntry(piece.getChunkId(), piece.getPieceIndex(), 0, false))
                  .toList();
          int deletedCount = 0;
          // A shard may restore a piece from the trash before it expires.
          for (int attempt = 0;
              attempt < MAX_DELETE_ATTEMPTS && deletedCount < entries.size();
              attempt++) {
            hosts.trashPieces(host, shardId, entries, Long.MAX_VALUE, false, TIMEOUT).join();
            deletedCount +=
                hosts
                    .expirePieces(host, shardId, entries, Duration.ZERO, false, TIMEOUT)
                    .join()
                    .size();
          }
          if (deletedCount != entries.size()) {
            throw new IllegalStateException(
                "expected host %d to delete %d pieces, but it deleted %d"
                    .formatted(hostId, entries.size(), deletedCount));
          }
        });
  }
}
