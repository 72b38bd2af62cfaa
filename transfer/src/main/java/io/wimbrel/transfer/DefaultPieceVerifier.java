package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.concurrent.CompletableFuture;

/** Verifies with one background read, and authenticates on the coding threads. */
final class DefaultPieceVerifier implements PieceVerifier {
  private final TransferContext context;

  DefaultPieceVerifier(TransferContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<Verdict> verifyPiece(
      int shardId, ChunkRecord record, int pieceIndex, HostRecord host) {
    ChunkCodec codec = context.createCodec(record);
    int sealedBytes = codec.getFormat().getSealedBytes();
    PieceKey key = new PieceKey(shardId, record.getChunkId(), pieceIndex);
    return context
        .client()
        .readPiece(
            host,
            key,
            0,
            sealedBytes,
            HostClient.Priority.BACKGROUND,
            PieceRequest.computeTimeout(sealedBytes, 0))
        .handleAsync(
            (piece, failure) -> {
              if (failure == null) {
                return codec.getCipher().openPiece(pieceIndex, piece) != null
                    ? Verdict.VALID
                    : Verdict.CORRUPT;
              }
              return PieceRequest.getFailureCode(failure) == HostException.Code.NOT_FOUND
                  ? Verdict.MISSING
                  : Verdict.TRANSPORT_ERROR;
            },
            context.getDecodingExecutor(codec));
  }
}
