package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.fleet.Placement;
import io.wimbrel.transfer.piece.PieceUpload;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferPolicy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Encodes on the coding threads and stores through {@link PieceUpload}. */
final class DefaultChunkWriter implements ChunkWriter {
  /** An optional chunk uses no host that is low on space. */
  private record WriteOptions(
      TransferPolicy policy,
      int pieceCount,
      int requiredCount,
      long cachedMask,
      boolean spreadRequired,
      boolean optional) {}

  private final TransferContext context;
  private final ChunkFactory chunks;

  DefaultChunkWriter(TransferContext context, ChunkFactory chunks) {
    this.chunks = chunks;
    this.context = context;
  }

  @Override
  public CompletableFuture<NewChunk> writeChunk(
      int shardId, long epoch, byte[] plaintext, int length) {
    WriteOptions options =
        new WriteOptions(
            TransferPolicy.CLIENT_WRITE,
            context.scheme().totalPieces(),
            context.config().minUploadPieces(),
            // Reads use parity pieces only when a data piece is unavailable.
            context.scheme().getDataPiecesMask(),
            /* spreadRequired= */ true,
            /* optional= */ false);
    return startWrite(shardId, epoch, plaintext, length, options);
  }

  @Override
  public CompletableFuture<NewChunk> loadChunk(
      int shardId, long epoch, byte[] plaintext, int length, int pieceCount) {
    requireRange("pieceCount", pieceCount, context.scheme().totalPieces());
    return startWrite(
        shardId,
        epoch,
        plaintext,
        length,
        new WriteOptions(
            TransferPolicy.createLoadPolicy(length / context.scheme().dataPieces()),
            pieceCount,
            pieceCount,
            context.scheme().getAllPiecesMask(),
            /* spreadRequired= */ false,
            /* optional= */ false));
  }

  /**
   * Encodes the copy of a stored chunk on the calling thread, and stores all its pieces or fails.
   */
  CompletableFuture<NewChunk> storeCopy(
      int shardId,
      KeyedChunk copy,
      byte[] plaintext,
      TransferPolicy policy,
      CompletableFuture<?> owner) {
    int pieceCount = context.scheme().totalPieces();
    var options =
        new WriteOptions(
            policy,
            pieceCount,
            pieceCount,
            /* cachedMask= */ 0,
            /* spreadRequired= */ true,
            /* optional= */ true);
    return storeChunk(shardId, copy, plaintext, options, owner);
  }

  @Override
  public long estimateWriteMemoryBytes(int length) {
    return context.estimateMemoryBytes(length, context.scheme().totalPieces());
  }

  private CompletableFuture<NewChunk> startWrite(
      int shardId, long epoch, byte[] plaintext, int length, WriteOptions options) {
    requireRange(
        "length",
        length,
        Math.min(plaintext.length, context.scheme().dataPieces() * context.config().pieceBytes()));
    return Futures.runCancellable(owner ->
        chunks
            .fetchMasterKey()
            .thenComposeAsync(
                masterKey ->
                    storeChunk(
                        shardId,
                        chunks.createChunk(masterKey, epoch, length),
                        plaintext,
                        options,
                        owner),
                context.codingExecutors().apply(options.policy().priority())));
  }

  private CompletableFuture<NewChunk> storeChunk(
      int shardId,
      KeyedChunk keyedChunk,
      byte[] plaintext,
      WriteOptions options,
      CompletableFuture<?> owner) {
    NewChunk.Builder chunk = keyedChunk.chunk();
    ChunkCodec codec = keyedChunk.codec();
    Placement placement =
        context
            .hosts()
            .createPlacement(
                codec.getLayout().getSealedBytes(), options.policy().placementChoiceCount());
    UploadTargets targets = placement.getUploadTargets();
    if (options.spreadRequired()) {
      placement.requireSpread();
      placement.preferOversizedHosts();
    }
    if (options.optional()) {
      placement.setUrgentPieces(0);
      context.hosts().excludeLowHosts(placement);
    }
    // Each attempt that cannot succeed would leave garbage on the hosts that still have space.
    Optional<String> refusal =
        options.spreadRequired()
            ? targets.findRefusal()
            : targets.findHostShortage(options.requiredCount());
    if (refusal.isPresent()) {
      throw new TransferException(TransferException.Code.TOO_FEW_TARGETS, refusal.get());
    }
    long pieceMask = choosePieces(options.pieceCount());
    byte[][] pieces = codec.encodePieces(plaintext, pieceMask);
    PieceUpload.Plan plan =
        new PieceUpload.Plan(
            shardId,
            chunk.getChunkId(),
            chunk.getEpoch(),
            pieces,
            pieceMask,
            options.cachedMask(),
            options.requiredCount());
    return new PieceUpload(context, options.policy(), plan, placement)
        .startOperation(owner)
        .thenApply(upload -> {
          context.releasePieces(pieces);
          if (upload.storedPieces().size() < options.requiredCount()) {
            throw new TransferException(
                TransferException.Code.TOO_FEW_TARGETS,
                "a chunk needs %d pieces confirmed on distinct hosts, but %d were confirmed and %d requests failed"
                    .formatted(
                        options.requiredCount(),
                        upload.storedPieces().size(),
                        upload.statistics().failedCount()));
          }
          if (!upload.spreadSufficient()) {
            throw new TransferException(
                TransferException.Code.TOO_FEW_TARGETS,
                targets.describeDomainShortage(
                    targets.getRequiredLevels(),
                    "confirmed one, and %d requests failed"
                        .formatted(upload.statistics().failedCount())));
          }
          return chunk.addAllPieces(upload.storedPieces()).build();
        });
  }

  private long choosePieces(int pieceCount) {
    long pieceMask = context.scheme().getAllPiecesMask();
    while (Long.bitCount(pieceMask) > pieceCount) {
      pieceMask &= ~(1L << context.random().get().nextInt(context.scheme().totalPieces()));
    }
    return pieceMask;
  }

  private static void requireRange(String parameter, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be from 1 to %d, but was %d".formatted(parameter, maximum, value));
    }
  }
}
