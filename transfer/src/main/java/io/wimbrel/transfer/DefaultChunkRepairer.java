package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.MovingAverage;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.RepairResult.Outcome;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferLoad;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each request as a {@link RepairAttempt}, or passes it to the {@link ChunkRecoder}. */
final class DefaultChunkRepairer implements ChunkRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DefaultChunkRepairer.class);

  /** Covers hedged reads, and pieces that the download finds corrupt. */
  private static final int SPARE_PIECE_COUNT = 2;

  /** The usual download of a repair from sub-blocks, in pieces. */
  private static final double SUB_BLOCK_DOWNLOAD_PIECES = 4;

  private static final double SAMPLE_WEIGHT = 0.2;

  private final TransferContext context;
  private final ChunkRecoder recoder;

  /** The pieces that recent chunks would download if they were at risk. */
  private double meanDownloadPieces;

  DefaultChunkRepairer(TransferContext context, ChunkFactory chunks) {
    recoder = new ChunkRecoder(context, chunks);
    this.context = context;
    meanDownloadPieces = context.scheme().dataPieces();
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    double pieceCount =
        SpareIndexes.getMask(request.record()) != 0
            ? SUB_BLOCK_DOWNLOAD_PIECES
            : context.scheme().dataPieces();
    meanDownloadPieces = MovingAverage.addSample(meanDownloadPieces, pieceCount, SAMPLE_WEIGHT);
    ChunkCodec codec;
    try {
      codec =
          request.admission().hasChunkKey()
              ? context
                  .codecs()
                  .createCodec(request.record(), request.admission().getChunkKey().toByteArray())
              : context.createCodec(request.record());
    } catch (IllegalArgumentException e) {
      LOGGER.error("Repair in shard {} stopped: {}", request.shardId(), e.getMessage());
      return CompletableFuture.completedFuture(
          new RepairResult(
              Outcome.CHECKSUM_MISMATCH, request.createCommit().build(), 0, 0, 0, 0, 0, 0));
    }
    if (request.isRecoding()) {
      return recoder.recodeChunk(request, codec);
    }
    return Futures.runCancellable(
        owner -> new RepairAttempt(context, request, codec, stageListener, owner).startRepair());
  }

  @Override
  public TransferLoad sampleLoad() {
    return TransferLoad.takeSample(context);
  }

  @Override
  public long estimateDownloadNanos() {
    return (long) (meanDownloadPieces * context.hosts().getReportedReadNanos());
  }

  @Override
  public long estimateRepairMemoryBytes(RepairRequest request) {
    if (request.isRecoding()) {
      return estimateMemoryBytes(request.record().getLength(), context.scheme().totalPieces());
    }
    long targetMask =
        RepairTargets.selectIndexes(
            request.admission(),
            request.targetHealth(),
            request.liveMask(),
            request.record().getUnreadableMask());
    return estimateMemoryBytes(request.record().getLength(), Long.bitCount(targetMask));
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    ClusterConfig config = context.config();
    return estimateMemoryBytes(config.dataPieces() * config.pieceBytes(), config.totalPieces());
  }

  private long estimateMemoryBytes(int chunkLength, int rebuiltPieceCount) {
    return context.estimateMemoryBytes(
        chunkLength,
        Math.max(context.scheme().dataPieces(), rebuiltPieceCount) + SPARE_PIECE_COUNT);
  }
}
