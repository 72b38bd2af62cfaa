package io.wimbrel.transfer;

import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.ReportPiecesRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.SuspectHosts;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports over RPC. A lost report is repeated by the next transfer, probe or audit. */
final class MetadataEvidenceReporter implements EvidenceReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataEvidenceReporter.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MetadataClient metadata;

  MetadataEvidenceReporter(MetadataClient metadata) {
    this.metadata = metadata;
  }

  @Override
  public void reportSuspectHosts(List<Integer> hostIds) {
    SuspectHosts request = SuspectHosts.newBuilder().addAllHostIds(hostIds).build();
    logFailure(
        "ReportSuspectHosts",
        metadata.callCluster(ClusterServiceGrpc.getReportSuspectHostsMethod(), request, TIMEOUT));
  }

  @Override
  public void reportPieces(int shardId, List<PieceReport> reports) {
    ReportPiecesRequest request =
        ReportPiecesRequest.newBuilder().setShardId(shardId).addAllReports(reports).build();
    logFailure(
        "ReportPieces",
        metadata.callShard(
            shardId, ShardHealthServiceGrpc.getReportPiecesMethod(), request, TIMEOUT));
  }

  private static void logFailure(String methodName, CompletableFuture<?> call) {
    var _ =
        call.whenComplete((_, failure) -> {
          if (failure != null) {
            LOGGER.debug("{} failed", methodName, failure);
          }
        });
  }
}
