package io.wimbrel.transfer;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.piece.DownloadGoal;
import io.wimbrel.transfer.piece.PieceDownload;
import io.wimbrel.transfer.piece.StoredChunk;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferPolicy;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Assembles plaintext from a {@link PieceDownload}, and rebuilds the data pieces that it lacks. */
final class DefaultChunkReader implements ChunkReader {
  private final TransferContext context;

  DefaultChunkReader(TransferContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<byte[]> readChunk(
      int shardId,
      int chunkIndex,
      ChunkRecord record,
      int offset,
      int length,
      byte[] output,
      Supplier<CompletableFuture<?>> reconstructionMemory) {
    Objects.checkFromIndexSize(offset, length, record.getLength());
    if (length == 0) {
      return CompletableFuture.completedFuture(output);
    }
    var range = new DownloadGoal.Read(offset, offset + length);
    return Futures.runCancellable(owner ->
        context
            .codecs()
            .getMasterKeys()
            .fetchVersion(MasterKeyRing.getKeyVersion(record))
            .thenCompose(_ ->
                startRead(
                    shardId, chunkIndex, record, range, output, reconstructionMemory, owner)));
  }

  private CompletableFuture<byte[]> startRead(
      int shardId,
      int chunkIndex,
      ChunkRecord record,
      DownloadGoal.Read range,
      byte[] output,
      Supplier<CompletableFuture<?>> reconstructionMemory,
      CompletableFuture<?> owner) {
    ChunkCodec codec;
    try {
      codec = context.createCodec(record);
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(
          new TransferException(
              TransferException.Code.CHECKSUM_MISMATCH, String.valueOf(e.getMessage())));
    }
    StoredChunk chunk =
        new StoredChunk(shardId, chunkIndex, record, codec, computeLiveMask(record));
    TransferPolicy policy = TransferPolicy.selectReadPolicy(codec.getLayout().getSealedBytes());
    return new PieceDownload(context, policy, chunk, range)
        .requireMemory(reconstructionMemory)
        .startOperation(owner)
        .thenApplyAsync(
            download -> decodeRange(chunk, range, download, output),
            context.getDecodingExecutor(codec, policy.priority()));
  }

  @Override
  public long estimateReadMemoryBytes(int chunkLength) {
    // The sources, and as many rebuilt or hedged pieces.
    return context.estimateMemoryBytes(chunkLength, 2 * context.scheme().dataPieces());
  }

  private long computeLiveMask(ChunkRecord record) {
    long liveMask = 0;
    for (int index = 0; index < record.getHostIdsCount(); index++) {
      TrackedHost host = context.hosts().findHost(record.getHostIds(index));
      if (host != null) {
        HostStatus status = host.getRecord().getStatus();
        if (HostStatuses.isLive(status)
            || (status.getOnline() && containsIndex(record.getVerifiedMask(), index))) {
          liveMask |= 1L << index;
        }
      }
    }
    return liveMask & ~record.getUnreadableMask();
  }

  /** Reports the evidence of download, and fills plaintext or throws TransferException. */
  byte[] decodeRange(
      StoredChunk chunk, DownloadGoal.Read range, PieceDownload.Result download, byte[] plaintext) {
    if (!download.reports().isEmpty()) {
      context.reporter().reportPieces(chunk.shardId(), download.reports());
    }
    DownloadPlan plan = download.plan();
    if (plan == null) {
      throw new TransferException(
          TransferException.Code.TOO_FEW_SOURCES,
          "chunk %016x needs %d pieces, but %d were read; %d were missing or corrupt"
              .formatted(
                  chunk.record().getChunkId(),
                  context.scheme().dataPieces(),
                  Long.bitCount(download.wholeMask()),
                  Long.bitCount(download.badMask())));
    }
    try {
      chunk.codec().decodeRange(download.frames(), plan, range.start(), range.end(), plaintext);
    } catch (ChecksumMismatchException e) {
      throw new TransferException(
          TransferException.Code.CHECKSUM_MISMATCH, String.valueOf(e.getMessage()));
    }
    download.frames().releaseBuffers();
    return plaintext;
  }
}
