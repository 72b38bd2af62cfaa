package io.wimbrel.transfer;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.PieceOperation.Statistics;
import io.wimbrel.transfer.RepairResult.Outcome;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One repair: download, rebuild, verify, upload. Its stages run one after another. */
final class RepairAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairAttempt.class);

  private final TransferContext context;
  private final RepairRequest request;
  private final Runnable progressListener;
  private final CompletableFuture<?> owner;
  private final StoredChunk chunk;
  private final RepairCommit.Builder commit;
  private long liveMask;
  private long unreadableMask;
  private long transportErrorMask;
  private Statistics downloadStatistics = Statistics.EMPTY;
  private Statistics uploadStatistics = Statistics.EMPTY;
  private long downloadEndNanos;
  private long codingDelayNanos;

  /** The attempt stops when owner completes. */
  RepairAttempt(
      TransferContext context,
      RepairRequest request,
      Runnable progressListener,
      CompletableFuture<?> owner) {
    this.context = context;
    this.request = request;
    this.progressListener = progressListener;
    this.owner = owner;
    liveMask = request.liveMask();
    unreadableMask = request.record().getUnreadableMask();
    chunk =
        new StoredChunk(
            request.shardId(),
            request.chunkIndex(),
            request.record(),
            context.createCodec(request.record()),
            liveMask);
    commit =
        RepairCommit.newBuilder()
            .setChunkIndex(request.chunkIndex())
            .setChunkId(request.record().getChunkId())
            .setEpoch(request.epoch());
  }

  CompletableFuture<RepairResult> startRepair() {
    long targetMask = getTargetMask();
    if (targetMask == 0) {
      return finishRepair(Outcome.COMPLETE);
    }
    Placement placement = createPlacement();
    if (!placement.hasEligibleHost(System.nanoTime())) {
      return finishRepair(Outcome.BLOCKED);
    }
    // A single draining piece is copied from its host, which saves data_pieces - 1 downloads.
    ChunkRange copiedRange =
        Long.bitCount(targetMask) == 1 && (targetMask & liveMask) != 0
            ? ChunkRange.ofPiece(
                Long.numberOfTrailingZeros(targetMask), chunk.codec().getFormat().payloadBytes())
            : null;
    // A chunk in the lowest quarter of the range at risk could be lost while it waits for a batch.
    int dataPieces = context.scheme().dataPieces();
    boolean urgent =
        4 * (Long.bitCount(liveMask) - dataPieces)
            <= context.config().minUploadPieces() - dataPieces;
    TransferPolicy policy = urgent ? TransferPolicy.URGENT_REPAIR : TransferPolicy.REPAIR;
    return new PieceDownload(context, policy, chunk, copiedRange, progressListener)
        .startOperation(owner)
        .whenComplete((_, _) -> downloadEndNanos = System.nanoTime())
        .thenComposeAsync(
            download -> rebuildPieces(download, placement),
            context.getDecodingExecutor(chunk.codec()));
  }

  private CompletableFuture<RepairResult> rebuildPieces(
      PieceDownload.Result download, Placement initialPlacement) {
    codingDelayNanos = System.nanoTime() - downloadEndNanos;
    applyEvidence(download);
    if (!download.sufficient()) {
      return finishRepair(Outcome.TOO_FEW_SOURCES);
    }
    long targetMask = getTargetMask();

    byte[][] pieces = download.pieces();
    if (Long.bitCount(download.wholeMask()) < context.scheme().dataPieces()) {
      targetMask &= download.wholeMask();
    } else {
      try {
        chunk
            .codec()
            .rebuildPieces(pieces, download.wholeMask(), targetMask & ~download.wholeMask());
      } catch (ChecksumMismatchException e) {
        LOGGER.error("Repair in shard {} stopped: {}", request.shardId(), e.getMessage());
        return finishRepair(Outcome.CHECKSUM_MISMATCH);
      }
    }
    chunk.codec().sealPieces(pieces, targetMask);
    context.releasePieces(pieces, ~targetMask);
    // Slow targets are awaited only until the chunk is above the repair threshold.
    int requiredCount =
        Math.max(
            1,
            context.config().repairThreshold()
                + 1
                - Long.bitCount(liveMask & ~request.drainingMask()));
    PieceUpload.Plan plan =
        new PieceUpload.Plan(
            request.shardId(),
            commit.getChunkId(),
            request.epoch(),
            pieces,
            targetMask,
            /* cachedMask= */ 0,
            requiredCount);
    Placement placement = liveMask == request.liveMask() ? initialPlacement : createPlacement();
    long batchDelayNanos = context.client().getBatchDelayNanos();
    if (batchDelayNanos > 0) {
      // The bound keeps writes from queueing at a slow host.
      placement.reuseHosts(context.hosts().getPlacementWindows(), 2 * batchDelayNanos);
    }
    return new PieceUpload(context, TransferPolicy.REPAIR, plan, placement, progressListener)
        .startOperation(owner)
        .whenComplete((_, _) -> context.releasePieces(pieces))
        .thenCompose(this::finishUpload);
  }

  /** Updates the masks as the shard will when it applies the reports. */
  private void applyEvidence(PieceDownload.Result download) {
    downloadStatistics = download.statistics();
    transportErrorMask = download.transportErrorMask();
    commit.addAllReports(download.reports());
    for (PieceReport report : download.reports()) {
      if (report.getReadable()) {
        liveMask |= 1L << report.getPieceIndex();
      }
    }
    liveMask &= ~download.badMask();
    unreadableMask |= download.badMask();
    // An outage is detected in several batches; this saves a second repair for the later ones.
    for (int index : PieceMasks.toIndexes(liveMask & ~download.wholeMask())) {
      TrackedHost host = context.hosts().findHost(request.record().getHostIds(index));
      if (host != null && !host.isOnline()) {
        liveMask &= ~(1L << index);
      }
    }
  }

  private CompletableFuture<RepairResult> finishUpload(PieceUpload.Result upload) {
    uploadStatistics = upload.statistics();
    for (StoredPiece piece : upload.storedPieces()) {
      commit.addReplacements(
          PieceReplacement.newBuilder()
              .setPiece(piece)
              .setReplacedHostId(request.record().getHostIds(piece.getPieceIndex())));
    }
    if (commit.getReplacementsCount() == Long.bitCount(getTargetMask())) {
      return finishRepair(Outcome.COMPLETE);
    }
    if (commit.getReplacementsCount() > 0) {
      return finishRepair(Outcome.PARTIAL);
    }
    return finishRepair(upload.allHostsFull() ? Outcome.BLOCKED : Outcome.UPLOAD_FAILED);
  }

  private long getTargetMask() {
    return context.scheme().getAllPiecesMask() & (~liveMask | request.drainingMask());
  }

  private Placement createPlacement() {
    Placement placement =
        context
            .hosts()
            .createPlacement(
                chunk.codec().getFormat().getSealedBytes(),
                TransferPolicy.REPAIR.placementChoiceCount());
    long targetMask = getTargetMask();
    for (int index = 0; index < request.record().getHostIdsCount(); index++) {
      int hostId = request.record().getHostIds(index);
      if (hostId != 0) {
        placement.excludeHost(hostId);
      }
      TrackedHost host = context.hosts().findHost(hostId);
      if (host == null) {
        continue;
      }
      if (!containsIndex(targetMask, index)) {
        placement.addProviderPiece(host);
      } else if (containsIndex(liveMask, index)) {
        placement.movePiece(index, host);
      } else if (containsIndex(unreadableMask, index)
          && HostStatuses.acceptsPieces(host.getRecord().getStatus())) {
        placement.allowOverwrite(index, host);
      }
    }
    return placement;
  }

  private CompletableFuture<RepairResult> finishRepair(Outcome outcome) {
    return CompletableFuture.completedFuture(
        new RepairResult(
            outcome,
            commit.build(),
            transportErrorMask & liveMask,
            downloadStatistics.byteCount(),
            uploadStatistics.byteCount(),
            downloadStatistics.succeededCount() + uploadStatistics.succeededCount(),
            downloadStatistics.failedCount() + uploadStatistics.failedCount(),
            downloadStatistics.queueDelayNanos()
                + codingDelayNanos
                + uploadStatistics.queueDelayNanos()));
  }
}
