package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.protocol.v1.SuspectHosts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the cluster state for a write whose acknowledgements the shard's host table contradicts.
 * It never fails: without an answer, the write is judged by the statuses already known.
 */
final class ClusterViewSource implements ShardReplica.ClusterSource {
  /** Shorter than one attempt of the writer's RPC. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final int POLL_INTERVAL_MS = 50;

  private final ClusterView view;
  private final MetadataClient metadata;

  ClusterViewSource(ClusterView view, MetadataClient metadata) {
    this.view = view;
    this.metadata = metadata;
  }

  @Override
  public CompletableFuture<ClusterSnapshot> fetchSnapshot(List<StoredPiece> pieces) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    return view.refreshSnapshot()
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(snapshot -> {
          List<Integer> hostIds = listRestartedHosts(snapshot, pieces);
          if (!hostIds.isEmpty()) {
            // The writer may have seen a restart before the failure detector; request a probe.
            var _ =
                metadata.callCluster(
                    ClusterServiceGrpc.getReportSuspectHostsMethod(),
                    SuspectHosts.newBuilder().addAllHostIds(hostIds).build(),
                    TIMEOUT);
          }
          return awaitBootIds(pieces, deadlineNanos);
        })
        .exceptionally(_ -> view.getSnapshot());
  }

  private CompletableFuture<ClusterSnapshot> awaitBootIds(
      List<StoredPiece> pieces, long deadlineNanos) {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (listRestartedHosts(snapshot, pieces).isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
      return CompletableFuture.completedFuture(snapshot);
    }
    return CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS))
        .thenCompose(_ -> awaitBootIds(pieces, deadlineNanos));
  }

  private static List<Integer> listRestartedHosts(
      ClusterSnapshot snapshot, List<StoredPiece> pieces) {
    return pieces.stream()
        .filter(piece -> {
          HostRecord host = snapshot.findHost(piece.getHostId());
          return host != null && host.getStatus().getBootId() != piece.getBootId();
        })
        .map(StoredPiece::getHostId)
        .distinct()
        .toList();
  }
}
