package io.wimbrel.transfer;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import com.google.common.primitives.Ints;
import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.RepairResult.Outcome;
import io.wimbrel.transfer.fleet.Placement;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.piece.DownloadGoal;
import io.wimbrel.transfer.piece.PieceDownload;
import io.wimbrel.transfer.piece.PieceUpload;
import io.wimbrel.transfer.piece.StoredChunk;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferPolicy;
import io.wimbrel.transfer.piece.TransferStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One repair: download, rebuild, verify, upload. Its stages run one after another. */
final class RepairAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairAttempt.class);

  private final TransferContext context;
  private final RepairRequest request;
  private final Consumer<RepairCommit> stageListener;
  private final CompletableFuture<?> owner;
  private final StoredChunk chunk;
  private final ChunkLocations locations;
  private final RepairCommit.Builder commit;
  private int maxPartialCount;
  private long targetMask;
  private long liveMask;
  private long unreadableMask;
  private long transportErrorMask;
  private TransferStatistics downloadStatistics = TransferStatistics.EMPTY;
  private TransferStatistics uploadStatistics = TransferStatistics.EMPTY;

  /** The attempt stops when owner completes. */
  RepairAttempt(
      TransferContext context,
      RepairRequest request,
      ChunkCodec codec,
      Consumer<RepairCommit> stageListener,
      CompletableFuture<?> owner) {
    this.context = context;
    this.request = request;
    this.stageListener = stageListener;
    this.owner = owner;
    liveMask = request.liveMask();
    unreadableMask = request.record().getUnreadableMask();
    locations = new ChunkLocations(request.record());
    chunk =
        new StoredChunk(request.shardId(), request.chunkIndex(), request.record(), codec, liveMask);
    commit = request.createCommit();
  }

  CompletableFuture<RepairResult> startRepair() {
    targetMask = selectTargets(liveMask, unreadableMask);
    if (targetMask == 0) {
      return completeRepair();
    }
    if (createPlacement().hasEligibleHost(context.getTimeNanos())) {
      // Only a code with spare indexes has contributions.
      maxPartialCount = chunk.codec().getCode().getSpareMask() == 0 ? 0 : request.maxPartialCount();
    } else if (getOverwritableMask() == 0) {
      return finishRepair(Outcome.BLOCKED);
    }
    TransferPolicy policy =
        createPolicy(request.retry() || Long.bitCount(liveMask) < context.scheme().dataPieces());
    return new PieceDownload(context, policy, chunk, new DownloadGoal.Repair(this::createGoal))
        .followPriority(this::computePriority)
        .startOperation(owner)
        .thenComposeAsync(
            this::rebuildPieces, context.getDecodingExecutor(chunk.codec(), policy.priority()));
  }

  /** Returns the targets, given the pieces that the download has found bad so far. */
  private RepairGoal createGoal(long badMask) {
    long ordinaryMask = selectTargets(liveMask & ~badMask, unreadableMask | badMask);
    if (maxPartialCount == 0) {
      return new RepairGoal(ordinaryMask);
    }
    int health = Long.bitCount(liveMask & ~badMask & ~getOfflineMask());
    return new RepairGoal(
        ordinaryMask,
        listPartialIndexes(ordinaryMask & (badMask | ~liveMask)),
        Math.max(1, request.safeHealth() - health));
  }

  /** Lists the spare pieces first, because hosts need not compute the contributions to them. */
  private List<Integer> listPartialIndexes(long ordinaryMask) {
    List<Integer> preferredIndexes = request.admission().getPreferredIndexesList();
    return Stream.concat(
            request.admission().getSpareIndexesList().stream(),
            Ints.asList(PieceMasks.toIndexes(ordinaryMask)).stream()
                .sorted(Comparator.comparingInt(preferredIndexes::indexOf)))
        .distinct()
        .limit(maxPartialCount)
        .toList();
  }

  private TransferPolicy createPolicy(boolean awaitsOfflineHosts) {
    return TransferPolicy.createRepairPolicy(computePriority(), awaitsOfflineHosts);
  }

  private Priority computePriority() {
    int health = Long.bitCount(liveMask & ~getOfflineMask());
    return Priority.ofChunk(health, context.scheme().dataPieces(), request.safeHealth());
  }

  private long getOfflineMask() {
    return locations.selectPieces(context.hosts()::isOffline);
  }

  private CompletableFuture<RepairResult> rebuildPieces(PieceDownload.Result download) {
    applyEvidence(download);
    DownloadPlan downloadPlan = download.plan();
    if (downloadPlan == null) {
      return finishRepair(Outcome.TOO_FEW_SOURCES);
    }

    if (Long.bitCount(downloadPlan.sourceMask()) == context.scheme().dataPieces()) {
      // Whole pieces determine any targets, so the latest evidence chooses them.
      downloadPlan =
          new DownloadPlan(
              downloadPlan.runs(),
              downloadPlan.sourceMask(),
              selectTargets(liveMask, unreadableMask));
    }
    targetMask = downloadPlan.targetMask();
    byte[][] pieces;
    try {
      pieces = chunk.codec().rebuildPieces(download.frames(), downloadPlan);
    } catch (ChecksumMismatchException e) {
      LOGGER.error("Repair in shard {} stopped: {}", request.shardId(), e.getMessage());
      return finishRepair(Outcome.CHECKSUM_MISMATCH);
    }
    download.frames().releaseBuffers();
    // Slow targets are awaited only until the chunk is above the repair threshold.
    int requiredCount =
        Math.max(
            1,
            context.config().repairThreshold()
                + 1
                - Long.bitCount(liveMask & ~request.drainingMask()));
    var plan =
        new PieceUpload.Plan(
            request.shardId(),
            commit.getChunkId(),
            request.epoch(),
            pieces,
            targetMask,
            /* cachedMask= */ 0,
            requiredCount);
    Placement placement = createPlacement();
    addRecordedPieces(placement);
    if (!Frame.isSliced(chunk.codec().getLayout().getSealedBytes())
        && context.client().isFlushLimited()) {
      context.hosts().shareTargets(placement);
    }
    return addFirstStage(new PieceUpload(context, createPolicy(false), plan, placement))
        .followPriority(this::computePriority)
        .startOperation(owner)
        .whenComplete((_, _) -> context.releasePieces(pieces))
        .thenCompose(this::finishUpload);
  }

  /** Sends the pieces that make the chunk safe first, and reports them before the upload ends. */
  private PieceUpload addFirstStage(PieceUpload upload) {
    int missingCount = context.config().minUploadPieces() - Long.bitCount(liveMask);
    return upload.reportStage(
        Math.max(1, missingCount),
        missingCount > 0,
        stored -> stageListener.accept(addReplacements(commit.clone(), stored).build()));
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
    liveMask &= download.wholeMask() | ~getOfflineMask();
  }

  private CompletableFuture<RepairResult> finishUpload(PieceUpload.Result upload) {
    uploadStatistics = upload.statistics();
    int storedCount = addReplacements(commit, upload.storedPieces()).getReplacementsCount();
    if (storedCount == Long.bitCount(targetMask)) {
      return completeRepair();
    }
    if (storedCount > 0) {
      return finishRepair(Outcome.PARTIAL);
    }
    return finishRepair(upload.allHostsFull() ? Outcome.BLOCKED : Outcome.UPLOAD_FAILED);
  }

  private RepairCommit.Builder addReplacements(
      RepairCommit.Builder target, List<StoredPiece> pieces) {
    for (StoredPiece piece : pieces) {
      target.addReplacements(
          PieceReplacement.newBuilder()
              .setPiece(piece)
              .setReplacedHostId(locations.getHostId(piece.getPieceIndex())));
    }
    return target;
  }

  private long selectTargets(long livePieces, long unreadablePieces) {
    return RepairTargets.selectIndexes(
        request.admission(), request.targetHealth(), livePieces, unreadablePieces);
  }

  /** Returns a placement of the targets on hosts that the record does not name. */
  private Placement createPlacement() {
    Placement placement =
        context
            .hosts()
            .createPlacement(
                chunk.codec().getLayout().getSealedBytes(),
                createPolicy(false).placementChoiceCount());
    placement.setUrgentPieces(
        PieceMasks.addLowestIndexes(liveMask, targetMask, context.config().minUploadPieces())
            & ~liveMask);
    for (int index : PieceMasks.toIndexes(locations.selectPieces(_ -> true))) {
      placement.excludeHost(locations.getHostId(index));
    }
    return placement;
  }

  /** Adds the pieces that count toward the caps, that move, and that may be overwritten. */
  private void addRecordedPieces(Placement placement) {
    for (int index : PieceMasks.toIndexes(liveMask | getOverwritableMask())) {
      TrackedHost host = context.hosts().findHost(locations.getHostId(index));
      if (host == null) {
        continue;
      }
      if (!containsIndex(liveMask, index)) {
        placement.allowOverwrite(index, host);
      } else if (!containsIndex(request.drainingMask(), index)) {
        placement.addProviderPiece(host);
      } else if (containsIndex(targetMask, index)) {
        placement.movePiece(index, host);
      }
    }
  }

  /** Returns the unreadable targets whose hosts accept pieces. */
  private long getOverwritableMask() {
    long pieceMask = 0;
    for (int index : PieceMasks.toIndexes(unreadableMask & targetMask & ~liveMask)) {
      TrackedHost host = context.hosts().findHost(locations.getHostId(index));
      if (host != null && HostStatuses.acceptsPieces(host.getRecord().getStatus())) {
        pieceMask |= 1L << index;
      }
    }
    return pieceMask;
  }

  private CompletableFuture<RepairResult> completeRepair() {
    commit.addAllReplacements(RepairTargets.createReleases(request.admission(), targetMask));
    return finishRepair(Outcome.COMPLETE);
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
            downloadStatistics.serviceNanos() + uploadStatistics.serviceNanos()));
  }
}
