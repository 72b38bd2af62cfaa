package io.wimbrel.transfer;

import com.google.common.base.Throwables;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.RepairResult.Outcome;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.piece.DownloadGoal;
import io.wimbrel.transfer.piece.PieceDownload;
import io.wimbrel.transfer.piece.StoredChunk;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferPolicy;
import io.wimbrel.transfer.piece.TransferStatistics;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a chunk, and writes it as a new chunk of another code, behind all repairs. Thread-safe. */
final class ChunkRecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkRecoder.class);
  private static final TransferPolicy POLICY =
      TransferPolicy.createRepairPolicy(new Priority(TrafficClass.REPAIR, Healths.RECODING), false);

  private final TransferContext context;
  private final ChunkFactory chunks;

  ChunkRecoder(TransferContext context, ChunkFactory chunks) {
    this.context = context;
    this.chunks = chunks;
  }

  CompletableFuture<RepairResult> recodeChunk(RepairRequest request, ChunkCodec codec) {
    var attempt = new Attempt(request);

    attempt.startDownload(codec);
    return attempt.result;
  }

  private final class Attempt {
    private final RepairRequest request;

    /** Its completion withdraws the host requests. */
    private final CompletableFuture<RepairResult> result = new CompletableFuture<>();

    private volatile TransferStatistics downloaded = TransferStatistics.EMPTY;
    private volatile int newPieceBytes;

    Attempt(RepairRequest request) {
      this.request = request;
    }

    void startDownload(ChunkCodec codec) {
      var chunk =
          new StoredChunk(
              request.shardId(), request.chunkIndex(), request.record(), codec, request.liveMask());
      var range = new DownloadGoal.Read(0, request.record().getLength());
      var _ =
          new PieceDownload(context, POLICY, chunk, range)
              .startOperation(result)
              .thenComposeAsync(
                  download -> startUpload(chunk, range, download),
                  context.codingExecutors().apply(POLICY.priority()))
              .thenAccept(this::finishWithChunk)
              .exceptionally(failure -> {
                handleFailure(Throwables.getRootCause(failure));
                return null;
              });
    }

    /** The plaintext exists only during this call, so an attempt needs a repair's memory. */
    private CompletableFuture<NewChunk> startUpload(
        StoredChunk chunk, DownloadGoal.Read range, PieceDownload.Result download) {
      downloaded = download.statistics();
      byte[] plaintext =
          new DefaultChunkReader(context)
              .decodeRange(chunk, range, download, new byte[range.end()]);
      BegunRepair admission = request.admission();
      KeyedChunk copy =
          KeyedChunk.createChunk(
              context.codecs(),
              request.epoch(),
              plaintext.length,
              admission.getRecodingTarget(),
              admission.getRecodingKey());
      newPieceBytes = copy.codec().getLayout().getSealedBytes();
      return new DefaultChunkWriter(context, chunks)
          .storeCopy(request.shardId(), copy, plaintext, POLICY, result);
    }

    private void finishWithChunk(NewChunk copy) {
      RepairCommit.Builder commit = request.createCommit();
      commit.getRecodingBuilder().setNewChunk(copy);
      finishAttempt(Outcome.COMPLETE, commit);
    }

    private void handleFailure(Throwable failure) {
      if (!(failure instanceof TransferException transferFailure)) {
        result.completeExceptionally(failure);
        return;
      }
      LOGGER.warn(
          "Recoding chunk index {} of shard {} failed: {}",
          request.chunkIndex(),
          request.shardId(),
          failure.getMessage());
      finishAttempt(
          switch (transferFailure.getCode()) {
            case TOO_FEW_SOURCES -> Outcome.TOO_FEW_SOURCES;
            case TOO_FEW_TARGETS -> Outcome.UPLOAD_FAILED;
            case CHECKSUM_MISMATCH -> Outcome.CHECKSUM_MISMATCH;
          },
          request.createCommit());
    }

    /** An upload that has begun counts in full toward the bandwidth limit. */
    private void finishAttempt(Outcome outcome, RepairCommit.Builder commit) {
      result.complete(
          new RepairResult(
              outcome,
              commit.build(),
              /* transportErrorMask= */ 0,
              downloaded.byteCount(),
              (long) context.scheme().totalPieces() * newPieceBytes,
              downloaded.succeededCount(),
              downloaded.failedCount(),
              downloaded.serviceNanos()
                  + context.hosts().getUnqueuedNanos(Direction.WRITE, newPieceBytes)));
    }
  }
}
