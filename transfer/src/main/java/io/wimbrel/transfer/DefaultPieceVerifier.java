package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.piece.TransferContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Verifies with one read, and authenticates on the coding threads. */
final class DefaultPieceVerifier implements PieceVerifier {
  /** A verdict lowers health or ends a loss, so a saturated link must not decide it. */
  private static final Priority PRIORITY = new Priority(TrafficClass.URGENT_REPAIR, 0);

  /** No other host can answer instead, so only a deadline ends the wait for one that trickles. */
  private static final Duration DEADLINE = Duration.ofMinutes(5);

  private final TransferContext context;

  DefaultPieceVerifier(TransferContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<Verdict> verifyPiece(
      int shardId, ChunkRecord record, int pieceIndex, HostRecord host) {
    ChunkCodec codec = context.createCodec(record);
    int sealedBytes = codec.getLayout().getSealedBytes();
    PieceKey key = new PieceKey(shardId, record.getChunkId(), pieceIndex);
    return context
        .client()
        .readPiece(host, key, 0, sealedBytes, PRIORITY, DEADLINE)
        .handleAsync(
            (piece, failure) -> {
              if (failure == null) {
                return codec.isAuthenticPiece(pieceIndex, piece) ? Verdict.VALID : Verdict.CORRUPT;
              }
              return HostException.getFailureCode(failure) == HostException.Code.NOT_FOUND
                  ? Verdict.MISSING
                  : Verdict.TRANSPORT_ERROR;
            },
            context.getDecodingExecutor(codec, PRIORITY));
  }
}
