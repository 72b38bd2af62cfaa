package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Staging;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs production repairs on chunks that all have the content of template, at the links' scale. */
record TemplateRepairer(ChunkRepairer repairer, ChunkRecord template, Ablation ablation)
    implements ChunkRepairer {
  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    BegunRepair admission =
        request.admission().toBuilder()
            .setRecord(template.toBuilder().addAllHostIds(request.record().getHostIdsList()))
            .build();
    Supplier<Staging> staging = () -> overrideStaging(request.staging().get());
    UnaryOperator<RepairCommit> restoreId =
        commit -> commit.toBuilder().setChunkId(request.record().getChunkId()).build();
    CompletableFuture<RepairResult> transfer =
        repairer.repairChunk(
            new RepairRequest(
                request.shardId(),
                request.chunkIndex(),
                admission,
                request.epoch(),
                staging,
                request.partialCommitPermit(),
                request.stalled(),
                request.retry()),
            commit -> stageListener.accept(restoreId.apply(commit)));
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

  private Staging overrideStaging(Staging chosen) {
    return switch (ablation) {
      case STAGING -> Staging.COMPLETE;
      case SAFE_ONLY -> Staging.EARLY_COMMIT;
      default -> chosen;
    };
  }

  @Override
  public long getPieceTransferNanos() {
    return repairer.getPieceTransferNanos();
  }

  @Override
  public long estimateRepairMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return SimulatedHostClient.BYTE_SCALE
        * repairer.estimateRepairMemoryBytes(template.getLength(), rebuiltPieceCount);
  }
}
