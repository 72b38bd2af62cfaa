package io.wimbrel.testkit.simulation;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Runs production repairs on chunks that all have the content of template, at the links' scale. */
record TemplateRepairer(ChunkRepairer repairer, ChunkRecord template, Ablation ablation)
    implements ChunkRepairer {
  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    UnaryOperator<RepairCommit> restoreId =
        commit -> commit.toBuilder().setChunkId(request.record().getChunkId()).build();
    CompletableFuture<RepairResult> transfer =
        repairer.repairChunk(
            applyTemplate(request),
            commit -> {
              if (ablation != Ablation.STAGING) {
                stageListener.accept(restoreId.apply(commit));
              }
            });
    CompletableFuture<RepairResult> restored =
        transfer.thenApply(result ->
            new RepairResult(
                result.outcome(),
                restoreId.apply(result.commit()),
                result.transportErrorMask(),
                result.downloadedBytes(),
                result.uploadedBytes(),
                result.succeededRequestCount(),
                result.failedRequestCount(),
                result.serviceNanos()));
    // Cancellation does not propagate upstream.
    var _ = restored.whenComplete((_, _) -> transfer.cancel(false));
    return restored;
  }

  private RepairRequest applyTemplate(RepairRequest request) {
    BegunRepair admission =
        request.admission().toBuilder()
            .setRecord(template.toBuilder().addAllHostIds(request.record().getHostIdsList()))
            .build();
    boolean completes = ablation == Ablation.STAGING || ablation == Ablation.SAFE_ONLY;
    return new RepairRequest(
        request.shardId(),
        request.chunkIndex(),
        admission,
        request.epoch(),
        request.safeHealth(),
        completes ? ErasureScheme.MAX_TOTAL_PIECES : request.targetHealth());
  }

  @Override
  public long estimateDownloadNanos() {
    return repairer.estimateDownloadNanos();
  }

  @Override
  public long estimateRepairMemoryBytes(RepairRequest request) {
    return SimulatedHostClient.BYTE_SCALE
        * repairer.estimateRepairMemoryBytes(applyTemplate(request));
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    return repairer.estimateMaxRepairMemoryBytes();
  }
}
